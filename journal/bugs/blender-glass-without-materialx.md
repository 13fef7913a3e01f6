# Blender's USD export without MaterialX has no glass

**Status:** not a bug. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** W12 of the ledger. Glass is rendered as opaque plastic.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** Blender 4.5 writes such a material as a UsdPreviewSurface with an opacity of 1, and with no input that tells it from plastic.

**Fix.** None is possible, since Ferry renders what the file says. It warns at the first UsdPreviewSurface of any stage from Blender, and names the
exporter's option.

**Test.** None.

**Cost.** None.

**Attempts to break it.** An independent review exported a glass ball from Blender 4.5 with MaterialX, and its picture's mean was within 1% of
Cycles'.

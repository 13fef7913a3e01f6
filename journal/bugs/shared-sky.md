# Skies that shared an image took a worker past its cap

**Status:** fixed. **Kind:** crash. **Reproductions:** `security/shared-sky`.

**How it showed.** A valid shot with 12 environment lights on one image of 17 MB killed each worker that loaded it, again and again.

**Cause.** Each light decoded the image for itself, and the farm counted it once.

**Fix.** The lights share the texels, and the farm counts each one's grid.

**Test.** `protocol.MemoryBudget.CountsAllThatSkiesOfOneImageTake`. The script was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** None yet.

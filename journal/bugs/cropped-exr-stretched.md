# A cropped EXR was stretched over all of uv

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/cropped-exr-stretched`.

**How it showed.** An image whose data window was the middle of its display window was enlarged to cover the surface.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** The decoder used only the data window.

**Fix.** The image is the display window, with zeros where there is no data.

**Test.** `import.ImageFile.AnExrIsItsDisplayWindowWhateverItsDataWindow`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review wrote 30 files whose two windows were placed at random, apart, overlapping or at negative coordinates, tiled or not, and with
rows in either order. As an emitter's texture and as a sky, each gave the same bits as its display window written out whole.

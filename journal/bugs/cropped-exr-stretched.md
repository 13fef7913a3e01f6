# A cropped EXR was stretched over all of uv

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/cropped-exr-stretched`.

**How it showed.** An image whose data window was the middle of its display window was enlarged to cover the surface.

**Cause.** The decoder used only the data window.

**Fix.** The image is the display window, with zeros where there is no data.

**Test.** `import.ImageFile.AnExrIsItsDisplayWindowWhateverItsDataWindow`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** None yet.

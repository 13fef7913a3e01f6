# Writing the image took `ferry render` past its `--memory`

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its tests.

**How it showed.** A frame of 960 x 540 with `--memory 64MB` stayed at 58 MB while it was traced, and reached 68 MB as it was written. The excess grew with the frame and its layers.

**Found by.** A review of what [an earlier fix](many-threads-pass-memory.md) had left.

**Cause.** The whole EXR file was put together in memory, in a buffer that doubled, beside caches that were still full. A PNG's 20 bytes a pixel were not counted either.

**Fix.** An EXR goes straight to its file, and its halves are made 64 rows at a time. The caches leave room for a PNG.

**Test.** `system.render_memory.Writing`, which was seen to fail without the fix.

**Cost.** A PNG's render has smaller caches. A `--memory` with no room for the program, the image and two regions is still passed, since the render goes on regardless.

**Attempts to break it.** An independent tester got the same bytes as before with halves, a crop and an overscan. A limit on the size of files, which stood in for a full disk, gave an error and left the old image whole.
Memory was not measured.

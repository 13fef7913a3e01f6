# An EXR that was cropped to a few texels was refused as cut short

**Status:** fixed. **Kind:** broken promise. **Reproductions:** none.

**How it showed.** A file of 8,192 by 8,192 whose data window was one texel, as an autocrop leaves an empty tile, was refused. It was caused by [the
fix of cropped files](cropped-exr-stretched.md).

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** A file must have a byte for every 16,384 texels, and that counted the display window.

**Fix.** Only the texels that the file has data for are counted.

**Test.** `import.ImageFile.AnExrThatIsCroppedToOneTexelIsNotTakenToBeCutShort`. Such a file was seen to be refused without the fix.

**Cost.** None.

**Attempts to break it.** An independent review baked files of 8,192 by 8,192 with a few texels inside, across and outside the display window, and blank ones in five
compressions, tiled and not. None was taken to be cut short. One texel in a display window beyond Ferry's limits was refused for its size.

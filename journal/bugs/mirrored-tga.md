# A TGA file that starts at its right was mirrored

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** Its texture was flipped from left to right, with no warning. Few programs write such files, but the format allows them.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** stb reads only one of the two bits that give a file's first corner.

**Fix.** Ferry reads the other, and reverses the rows.

**Test.** `import.ImageFile.ATgaMayStartAtItsRight`. Such files were seen to render mirrored without the fix.

**Cost.** None.

**Attempts to break it.** An independent review wrote one image from each of its four corners, plain and run-length encoded. All eight rendered to the same bits.

# A text PLY file that was cut within its last number was accepted

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/truncated-text-ply`.

**How it showed.** It baked with one wrong triangle, and nothing was said.

**Cause.** The end of the file was taken for the end of a number.

**Fix.** Such a file cannot be told from a sound one that lacks its last newline, so it gets a warning.

**Test.** `import.PbrtPly.ATextFileThatMayBeCutWithinItsLastNumberIsWarnedOf`, which was seen to fail without the fix.

**Cost.** The last byte of every PLY file is read at every push.

**Attempts to break it.** An independent review saw that a file that was cut just after a decimal point had no warning. It has one now, and the test
has that case.

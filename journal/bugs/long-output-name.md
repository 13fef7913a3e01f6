# An output with a very long name could not be written

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** `ferry render -o` and `ferry bake -o` exited 1 for a name of 245 bytes, which the file system takes. So did 50a9a74.

**Found by.** An independent reviewer, in an attempt to break [another fix](name-not-utf8.md).

**Cause.** A draft's name was its destination's and 16 bytes more.

**Fix.** A draft borrows only a name of up to 100 bytes.

**Test.** `base.AtomicFile.TakesTheLongestNameThatAFileMayHave`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review wrote images, statistics, sequences, bakes over older bakes and a harbor under names of 100 to 255 bytes, some of two-byte letters. All
were written, and no draft was left. A name of 256 bytes fails, and Ferry says why.

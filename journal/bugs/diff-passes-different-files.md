# `ferry diff` passed files that differ

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/diff-passes-different-files`.

**How it showed.** It called two files equal whose second parts differ.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** `read_exr` read only the first part and the first level, and turned integers into floats.

**Fix.** It refuses, with exit 2, a file with several parts or levels, deep pixels or a channel of integers. Ferry writes no such file.

**Test.** `system.diff.Diff.test_a_file_that_would_be_read_in_part_or_rounded_is_refused`, which was seen to fail without the fix. The reproduction's
third case is wrong, and still reports a bug: this OpenImageIO does not know the type `uint32`, so it writes halves, and the two files are equal byte
for byte. The test has a true channel of integers.

**Cost.** None.

**Attempts to break it.** An independent review confirmed that the third case is wrong: its two files have halves, and are equal byte for byte. With
the type `uint` they differ, and `ferry diff` exits 0 without the fix and 2 with it.

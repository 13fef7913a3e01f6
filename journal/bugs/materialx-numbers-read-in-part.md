# A number in a .mtlx file is read in part

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** The float "0,5", with a decimal comma, was read as 0, and the command exited 0. So "50%" was 50, "0.5 0.7" was 0.5, and the integer "1.5" was 1.

**Found by.** A trial of other spellings of files.

**Cause.** The reader took the number at the start of each word, and for a float or an integer only the first word, as MaterialX's own does.

**Fix.** The whole text must be one value of its type, or it is refused by name. Only the "f" that C puts after a float is let pass. The index of a `geompropdef` is checked too.
Editors' notes such as `ldx_value`, which were refused, are now passed over.

**Test.** `system.usd_materialx_files.Documents.test_a_value_must_parse_whole_as_its_type`, which fails on 98a71f27.

**Cost.** None.

**Attempts to break it.** An independent tester tried 23 spellings of floats and colours. Only a number too large for a float was misread, which is [now fixed](small-controls-still-dropped.md).

# A sequence was accepted though its deep file could never be written

**Status:** fixed. **Kind:** hang. **Reproductions:** `core/deep_files_name_is_not_checked_and_the_sequence_never_ends`.

**How it showed.** The deep file's name was a link, or was 5 bytes too long. The sequence stayed paused.

**Found by.** The tester of the core.

**Cause.** The paths were inspected before the shot was read, so only the flat ones were known.

**Fix.** They are inspected once the first frame's shot is made. A name that a share refuses as too long also fails its frame.

**Test.** `system.output_access.Shares.test_a_deep_file_that_could_not_be_written_is_refused`.

**Cost.** None.

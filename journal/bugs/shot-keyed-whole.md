# A shot file that was keyed as a whole lost its lights

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** `{"keys": {"1": {"lights": [...]}}}` rendered with no lights at all, and exit 0. Its `shutter` was ignored too.

**Found by.** An independent tester of the clients, on the real programs.

**Cause.** Lights are taken from the top of the file as it is parsed, before keys are settled. The empty list then replaced those of the key.

**Fix.** Keys are for the values in a file. At its top they are refused, as they were for the whole list of lights, and as the schema does.

**Test.** `system.sequences.Sequences.test_a_shot_that_is_keyed_as_a_whole_is_refused`, which was seen to fail without the fix.

**Cost.** Such a file that had no lights used to work, and must now key each value.

**Attempts to break it.** An independent tester saved such a file under `ferry live`, which refused it and went on at the next save. A keyed value within a light still
works.

# A restored or a replaced farm wrote its old sequences over later frames

**Status:** fixed. **Kind:** lost data. **Reproductions:** `operator/replaced_farm_overwrites_the_new_farms_frames`, and the tests below.

**How it showed.** A replaced farm booted without its store, and finished a sequence that the new farm had cancelled, over the new farm's frames. A restored farm did the same to the frames of sequences that its backup did not have.

**Found by.** The tester of the operator's tools. The second case was a caveat of the manual.

**Cause.** Only a farm's own records said which sequence was later. A frame's job is transient, so it never waited for the check of the store's claim.

**Fix.** Each file has its writer's rank ([the decision](../one-last-writer.md)). A leader also touches no file until the store has shown, once in its term, that the farm was not replaced.

**Test.** `system.last_writer.AfterARestore`.

**Cost.** After an election during an outage of the store, sequences pause until the store is back.

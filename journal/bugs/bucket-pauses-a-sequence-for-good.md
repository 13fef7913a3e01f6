# An archived frame, or one of over 5 GB, paused its sequence for good

**Status:** fixed. **Kind:** hang. **Reproductions:** `specs/archived_frame_pauses_its_sequence_for_good` and `specs/frame_over_5_gb_pauses_its_sequence_for_good`.

**How it showed.** The old frame was in Glacier, so its hallmark could not be read. Or the new one was too large for one request. Either was tried again for ever.

**Found by.** The tester of outside specifications.

**Cause.** Every error of a bucket was taken for one that passes.

**Fix.** An archived object is replaced, and its owner is read from its metadata. A file of over 1 GB goes in parts. A file is read as it is hashed and sent, so neither counts as the server's silence, or as the leader's memory. The second script needs 25 GB of disk, and was not run.

**Test.** `system.last_writer.InABucket.test_an_archived_frame_is_replaced`, and `S3FilesInParts`.

**Cost.** None.

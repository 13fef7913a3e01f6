# A killed leader left frames in its temporary folder

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `operator/killed_leader_leaks_frames_in_its_temporary_folder`.

**How it showed.** With outputs in a bucket, the frames that a killed leader was sending stayed on its disk for good.

**Found by.** The tester of the operator's tools.

**Cause.** Each had a folder with a random name, which nothing looked for again.

**Fix.** A frame has no name while it is sent. While it is made its folder is locked, and a coordinator removes the unlocked ones before its first upload.

**Test.** `system.last_writer.InABucket.test_a_dead_leader_leaves_no_frame_in_its_temporary_folder`.

**Cost.** None.

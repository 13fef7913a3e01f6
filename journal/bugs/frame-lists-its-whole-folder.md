# Each frame listed its whole folder twice

**Status:** fixed. **Kind:** slowness. **Reproductions:** `limits/long_sequence_lists_its_folder_for_each_frame`.

**How it showed.** Beside 99,000 earlier frames, a frame took 15 to 20 times the leader's CPU time.

**Found by.** The tester of limits.

**Cause.** A draft's name has a random part, so other writers' drafts were found by a listing.

**Fix.** Each file's drafts have a hidden folder of their own. A frame now takes 6 ms in both cases.

**Test.** `system.output_access.Shares.test_the_folder_of_the_frames_is_never_listed`.

**Cost.** None.

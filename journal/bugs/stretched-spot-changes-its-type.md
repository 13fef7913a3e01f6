# A USD spot that is stretched at some frames refuses a spot's keys there

**Status:** open. **Kind:** refusal of sound input. **Reproductions:** its test.

**How it showed.** A change of its `position`, `direction`, `intensity` or angles is an unknown key at a frame that scales its ball unevenly.

**Found by.** The author of the fix for disks.

**Cause.** It is then a `mesh` light, as [a stretched disk](stretched-light-changes-its-type.md) is.

**Fix.** None yet. `look_at`, `radius` and `exposure` work at every frame.

**Test.** `system.usd_off_frames.Names.test_a_spot_takes_its_own_keys_at_a_frame_that_stretches_it`, marked as expected to fail.

# A USD spot that is stretched at some frames refuses a spot's keys there

**Status:** fixed. **Kind:** refusal of sound input. **Reproductions:** its test.

**How it showed.** A change of its `position`, `direction`, `intensity` or angles is an unknown key at a frame that scales its ball unevenly.

**Found by.** The author of the fix for disks.

**Cause.** It is then a `mesh` light, as [a stretched disk](stretched-light-changes-its-type.md) is.

**Fix.** A mesh light takes a spot's `position`, `direction`, `up`, `intensity`, `inner_angle` and `outer_angle`. The intensity is exact along its axis. A `radius` had also scaled a stretched spot's brightness
with its area, where a round one keeps its intensity, so the translator now marks such a mesh with `keeps_intensity`.

**Test.** `system.usd_off_frames.Names.test_a_spot_takes_its_own_keys_at_a_frame_that_stretches_it` and `test_a_spots_keys_give_the_same_light_at_round_and_stretched_frames`, which fail with 0.2.0.

**Cost.** None in a job's shot, which has none of these keys. A stretched spot still refuses a `gobo`, since an area light projects none.

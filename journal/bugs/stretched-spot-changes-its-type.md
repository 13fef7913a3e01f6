# A USD spot that is stretched at some frames refuses a spot's keys there

**Status:** fixed. **Kind:** refusal of sound input. **Reproductions:** its test.

**How it showed.** A change of its `position`, `direction`, `intensity` or angles is an unknown key at a frame that scales its ball unevenly.

**Found by.** The author of the fix for disks.

**Cause.** It is then a `mesh` light, as [a stretched disk](stretched-light-changes-its-type.md) is.

**Fix.** A mesh light takes a spot's `position`, `direction`, `up`, `intensity`, `inner_angle` and `outer_angle`. The intensity is exact along its axis. A `radius` had also scaled a stretched spot's brightness
with its area, where a round one keeps its intensity, so the translator now marks such a mesh with `keeps_intensity`.

**Test.** `system.usd_off_frames.Names.test_a_spot_takes_its_own_keys_at_a_frame_that_stretches_it` and `test_a_spots_keys_give_the_same_light_at_round_and_stretched_frames`, which fail with 0.2.0.

**Cost.** None in a job's shot, which has none of these keys. A stretched spot still refuses a `gobo`, since an area light projects none.

**Attempts to break it.** A tester who had not written the fix gave one spot a position, a direction, an intensity, both angles and a radius. The light on the floor agreed to 0.1% at a round frame, at a barely stretched one, and at one that stretched it threefold. The stretched spot was exact on a farm under faults. Its doors showed [another bug](z-up-spot-loses-its-top.md), which round spots had too.

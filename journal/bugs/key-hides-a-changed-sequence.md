# A request key was taken with other frames, and a resumed sequence mixed two versions

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `core/key_takes_a_sequence_with_other_frames`, `operator/request_key_passes_an_edited_sequence`, `design/request_key_hides_a_changed_sequence`, `core/resumed_sequence_mixes_two_versions`, `operator/resumed_sequence_mixes_two_shots` and `core/resumed_sequence_trusts_the_leaders_clock`.

**How it showed.** A script repeated its key after the camera's last key had moved. It exited 0 with "4 of 4 frames written", and the files were of the old shot.
A killed submit went on by its key after the stage had been renamed into place, or the shot file edited, and ended `done` with frames of both versions. With the leader's clock 90 s behind, an unedited stage was refused.

**Found by.** The testers of the core and of the operator's tools, and the design review, each alone.

**Cause.** The leader compared only the first frame. The client then skipped all that the farm had, and compared its files' times with the leader's time of the submit.

**Fix.** The leader keeps a digest of every frame's scene and shot for as long as it keeps the key. A repeat reads and sends every frame again, and is refused at the first that differs. No time or clock is used. See [the decision](../sequence-keys.md).

**Test.** `system.sequence_keys.Repeats`, whose tests fail without the fix.

**Cost.** A repeat reads, and for an animated source pushes, the frames that the farm has. A frame takes 8 bytes more of etcd.

**Attempts to break it.** An independent tester raced three clients on one key three times, once across an election, resumed a USD stage with two passes after two kills and two elections (20 exact files), and had edits refused after a rewind of etcd. Two things were found.

- A refused repeat that had gained a pass cancelled the acknowledged sequences of the other passes. That is fixed, and `system.usd_passes.OnAFarm.test_a_refused_repeat_that_has_gained_a_pass_cancels_only_that_one` shows it.
- The client of 0.3.0 sends only the first frame again, so the farm can compare no other. The changelog says that clients must be upgraded.

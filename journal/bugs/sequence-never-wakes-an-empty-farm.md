# A sequence added little or nothing to the backlog, and waited for workers that were gone

**Status:** fixed. **Kind:** hang. **Reproductions:** `operator/sequence_never_wakes_a_farm_scaled_to_zero`, `operator/sequence_counts_as_three_frames_of_backlog` and `operator/sequence_with_many_lights_hangs_after_losing_its_workers`.

**How it showed.** With a store and no worker, 20 frames were acknowledged and the backlog stayed at 0, so no autoscaler started one. With workers, 60 frames were 645 thread seconds, against 13,231 as jobs. With a shot of over 64 KB, a sequence waited for destroyed workers though new ones were up.

**Found by.** The tester of the operator's tools.

**Cause.** A frame became a job only once workers had its shot, and the backlog knew only jobs. A frame's job is transient, and etcd does not keep a transient job's large shot, since a client has it. A frame has no client.

**Fix.** etcd has every frame's shot, so a frame enters whether or not a worker takes that. The backlog counts the frames that are sent and have no job, at the cost of a frame that is under way.

**Test.** `system.sequence_admission.KeptRoom.test_all_its_frames_count_as_backlog_even_with_no_worker` and `FramesShot.IsForEtcdHoweverLargeSinceNoClientHasIt`, which fail without the fix.

**Cost.** A frame whose shot is over 64 KB writes that to etcd, compressed, and erases it at its end.

## Attempts to break it

An independent tester sent four sequences, one with 1,500 lights, to a farm with a store and no worker; they counted as backlog, also after an election, and ended on empty workers. But a sequence that is paused for its outputs, or waits behind a paused one, keeps its whole backlog.

# `ferry remove --unused` left the parts of an abandoned bake

**Status:** fixed. **Kind:** other broken promise. **Reproductions:** its test.

**How it showed.** At the end of [a run under faults](../faults-after-the-split-of-job.md), every scene was removed, and `ferry remove --unused` was repeated for 100 s. One region stayed on two workers. It was of a source whose push had been refused for want of room, two minutes earlier.

**Found by.** An independent tester's checker, by its rule that what is removed leaves.

**Cause.** The leader holds what an interrupted bake has made for an hour, so that the same command can resume. `--unused` promises to remove abandoned pushes, but did not touch those holds. The run's workers kept nothing that could prove this, so the cause was inferred from the record, and the test then showed it.

**Fix.** `--unused` lets go of each bake that has been silent for a minute, which is when the workers delete its chunks too.

**Test.** `simulator.AbandonedBake`, which was seen to fail without the fix.

**Cost.** A push that is resumed after `--unused` bakes those parts again.

**Attempts to break it.** An independent tester killed a push of twelve meshes in mid-bake on real processes, and repeated `remove --unused`. Every blob was gone after 68 s, and after 6 s when the leader had been killed too.

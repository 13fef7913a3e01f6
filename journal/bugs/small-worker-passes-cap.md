# A small worker loaded a shot that was twice its cap

**Status:** fixed. **Kind:** crash. **Reproductions:** `coordinator/small-worker-over-cap`, `promises/small-worker-passes-cap`.

**How it showed.** A worker of 64 MB joined a farm that had accepted a large sky, and was killed for memory at every restart.

**Found by.** The independent reviews of 50a9a74 that covered the coordinator and the promises.

**Cause.** A shot was measured only against the workers that were up at its submit, and a worker loaded whatever it was told.

**Fix.** A worker loads only the jobs that fit its budget, and reports the others. The leader gives its rays and tiles to other
workers while such a job is traced.

A region that only such workers hold is copied to another (`simulator.Stalls.RegionsWhoseHoldersBothLoseEveryRayGetAnother`).

**Test.** `worker.JobLoaderTest.LoadsOnlyTheJobsThatFitAndSaysSo`, and
`system.farm_stalls.Caps.test_a_small_newcomer_leaves_a_big_shot_to_the_others`.
Both were seen to fail without the fix.

**Cost.** Meanwhile that worker is spared the other jobs too, since rays are routed by scene.

**Attempts to break it.** An independent review had a worker of 64 MB join a frame whose index is 21.5 MB. The blob fitted its budget
and the loaded index did not, so it reached 70 MB. The leader now says in a scene's plan when it is too large for the worker, which
is a new field. The same worker then stayed at 26 MB (`simulator.Stalls.ANewcomerLoadsNoSceneWhoseIndexFitsItOnlyAsABlob`, seen to fail without the fix). For the moment in
which a new leader has not read the index, a newcomer still has only the blob's size to go by.

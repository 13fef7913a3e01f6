# A job with very costly rays kept the compute threads, even after it was cancelled

**Status:** fixed. **Kind:** hang. **Reproductions:** `security/endless-turn`.

**How it showed.** A scene of 8,000 overlapping instances held every thread for many minutes, and another artist's small frame
waited.

**Found by.** The independent review of 50a9a74 that covered security.

**Cause.** A turn is a number of rays, whatever they cost, and nothing could stop one.

**Fix.** The casters count their steps in a `CastMeter`, and stop when the loop says that the job is no longer traced. A job whose
turn has taken some seconds' steps rests while other jobs want the farm, in slices that double for as long as it gets nowhere in
them.

A job whose rays instead make thousands of hops keeps the homes' credit. It rests in the same way, once it has starved a job ahead of it for 10 s.

**Test.** `system.farm_stalls.CostlyRays`, and `coordinator.StallWatchTest.ACostlyJobRestsOnlyWhileThereAreOthers`.
Both were seen to fail without the fix.

**Cost.** Each round of a caster, of up to 64 rays, has one more addition and test. Such a job gets a quarter of a busy farm's
time, and other jobs wait for its slice, which is 5 s at first and grows until it makes progress.

**Attempts to break it.** An independent review took up `ferry_simulator --seed 91500003 --flood`, in which a sound job rested for 30 s for
one that ended 5 s later, so that its artist lost their share. Such a rest now ends when the jobs that were starved have gone, and a job
that finishes pieces is not blamed at all. `coordinator.StallWatchTest.AJobThatTakesAllTheTimeAndGetsNowhereMakesWayForOneAheadOfIt` and
`AJobThatFinishesPiecesIsNotBlamedForOneAheadOfIt` were seen to fail without that, and the seed passes.

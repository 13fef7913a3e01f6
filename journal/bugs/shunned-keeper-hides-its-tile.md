# A finished tile was not copied while its first keeper was blamed for a stall

**Status:** fixed. **Kind:** hang. **Reproductions:** `ferry_simulator --seed 15 --faults busy-disks`.

**How it showed.** After every disk had been slow for minutes, a job stood at 75% for two more, on an idle and healthy farm.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** The fix of [job-gets-nowhere](job-gets-nowhere.md) names no shunned worker as the source of a state, so that another traces
the tile again. But when most workers are shunned, one of them stays the first keeper. It had the state and so traced nothing, and the second
keeper was never told to fetch it.

**Fix.** A tile's first keeper is always named as a source.

**Test.** `simulator.Simulation.TakesNoDiskForHungWhenAllAreBusy`, which was seen to fail without the fix, and
`coordinator.StallWatchTest.ASecondKeeperIsToldOfItsFirstsStateThoughEveryWorkerIsShunned`, which was too.

**Cost.** None.

**Attempts to break it.** An independent review took the fix out, and saw the second test fail. It ran 40 seeds of `busy-disks`, and 60 of that with slow disks, kills, pauses and
`--wrangler`. None failed.

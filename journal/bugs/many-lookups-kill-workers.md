# A network with many lookups killed workers that have many threads

**Status:** fixed. **Kind:** crash. **Reproductions:** `worker/many_lookups_kill_workers`.

**How it showed.** With 60 lookups the kernel killed two of three workers of 56 MB and eight threads.

**Found by.** An independent tester of workers.

**Cause.** Parked hits were counted only once their turn had ended. Sixteen turns could each park 2,048 hits of 4 KB, and a turn could take as many with their texels.

**Fix.** Each turn has its share of `MemoryBudget::tracers` to park in, and takes ready hits by their bytes. Past that share its hits and new paths go back to the inbox, at under 100 bytes each. Lookups are counted as shading makes them, since one wave's can take 2 MB.
A path with over 12 vertices also goes back once the turn's outbox is full, as those in hair did. White fog at 255 bounces had added 25 MB.

**Test.** `worker.ATurn.ParksNoMoreThanItHasRoomForAndLosesNoLight`, and `worker.ATurn.GivesBackLongPathsOnceItsOutboxIsFull`.

**Cost.** A hit that goes back is textured once more.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).

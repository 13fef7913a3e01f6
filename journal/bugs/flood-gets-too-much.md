# An artist who floods a simulated farm now and then gets too much of it

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `ferry_simulator --flood --seed 91500054`, and `--seed 92002132 --faults
none`, at b4660598.

**How it showed.** In 2 of 520 seeds the flooding artist got 24 s of the farm ahead of another, whose job went on slowly. No image was
wrong. None of 200 failed at 50a9a74, which is too few to tell a difference, and the code at fault is the same there.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** The leader had put the other artist's job first. But a keeper of 8 MB has room for about two units, and the flood's jobs held
both. When one ended, a thief or the home often opened another of theirs. So the first job had samples left at a keeper and no unit there,
for 10 s at a time. A real worker of 96 MB has room for about eight units, and fewer with AOVs. A home's room for the sums of pieces was taken in the
same way.

**Fix.** While the first job in line has tiles at a keeper and no open unit, later jobs may fill only half of its room for units. A home lets the
first job have two pieces, for which it may use twice its usual room.

**Test.** `worker.TileSchedulerTest.LaterJobsCannotTakeAllTheRoomForUnitsFromTheFirst` and
`worker.HomeTest.StartsPiecesOfTheFirstJobThoughALaterOneHasAllTheRoomForSums`, which were seen to fail without the fix, and
`simulator.Simulation.SharesTheFarmWithASmallJobBesideAFlood`. None of 520 new seeds failed with the fix. That alone is too
few to show much, and in 150 others the flood still got up to 20 s ahead, where 24 s fails.

**Cost.** A home's sums may take another
0.75% of its memory, or two more pieces.

**Attempts to break it.** An independent review read the change for a later job that could be left no room at all. A keeper with no
open unit always has room. 100 new seeds of `--flood` passed.

**A second cause.** The fix guarded only the first job in line. Once the simulator's timing had changed, seed 91500030 failed again: the first job was in its tail and could not fill the farm, and the second had no unit
at any keeper for 22 s, because the flood's jobs took each unit's room as it came free. The first guess was that the flood's first passes were overtaking it, but a log of each keeper's open units showed that it had no work to be overtaken.
`worker.TileSchedulerTest.LaterJobsCannotTakeAllTheRoomForUnitsFromTheSecond` was seen to fail without either of these two fixes.

| Fix | Seed 1127, on workers of 512 KB, where the limit is 1,640 s | Verdict |
|---|---|---|
| None | 1,509 s | |
| Later jobs leave room for any job that is ahead of them (e2e22508) | Failed, at 98% | The room stood empty while the job ahead could not use it, so its first two frames took a quarter to a third longer |
| **A job with no unit may open one if a job behind it has one** | 1,498 s | Nothing waits. A keeper's units may pass their share, up to half of the memory for units or 1 MB, and one tile |

An independent tester ran 16 new seeds of `--flood`, from 5550001, against the last fix, each with its own faults. All passed. No real farm was flooded.

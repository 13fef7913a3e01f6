# A worker was called drained while others lacked its blobs

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `coordinator/drained-too-soon-after-restart`,
`known/drained-too-soon`, and seeds 7000828, 11001636, 11003204 and 11006148.

**How it showed.** After a restart in mid-drain, a worker was called safe to stop while half of its blobs were on only one other.
In other seeds a drained worker gained a blob and stayed drained.

**Found by.** The independent reviews of 50a9a74 that covered the coordinator and the tests and the records.

**Cause.** A blob of a scene whose index the leader had not read was counted as not needed. A drained worker went on fetching,
could be sent uploads and bakes, and its copies counted toward a scene being held.

**Fix.** Any blob counts as needed while an index is unread. A drained worker fetches nothing, a leaving one is sent nothing, and
its copies do not count.

**Test.** `coordinator.BlobGcTest.AnyBlobMayBeNeededWhileEverythingIsHeld` and
`coordinator.HeldSceneTest.ACopyOnAWorkerThatIsLeavingDoesNotCount`, which were seen to fail without the fix.

**Cost.** A drain waits for a new leader to read every index. `status` shows regions as short of a copy during a drain.

**Attempts to break it.** An independent review swept the simulator, and found a worker called drained just before a shot's repair
reached it (`--seed 92700538 --janitor --wrangler --bakes`). A drain now waits for such copies, and for the regions and indices that
the worker may still be fetching. That seed is now `simulator.Simulation.CallsNoWorkerDrainedWhileAShotIsOnItsWayToIt`. The seed and
`coordinator.HeldSceneTest.ADrainWaitsForWhatTheWorkerMayStillBeFetching` were seen to fail without the fix.

A later sweep found a worker called drained because its disk had begun to fail, so that it reported none of its tiles, while some had only
one other copy (`--seed 92011951 --wrangler --faults failing-disk,one-way-cut`, at an earlier commit). The drain of a worker that cannot
write now waits until no tile is short of a copy. `coordinator.Drainer.AFailingDiskMayStillHaveTheSecondCopyOfATile` was seen to fail
without that.

# A failed read or a full disk aborted the worker

**Status:** fixed. **Kind:** crash. **Reproductions:** `worker/failed-read-aborts-keeper`, `known/full-disk-abort`.

**How it showed.** A worker whose disk failed a read or a write of a tile state died at an assertion in `TileScheduler::give`.

**Found by.** The independent reviews of 50a9a74 that covered the worker and the tests and the records.

**Cause.** The tile was traced again from an earlier count, and reached a unit that was still being committed. That unit was then
given out as if it were new.

**Fix.** The scheduler passes over a unit that it already has. That also covers a plan that lists a tile twice.

**Test.** `worker.TileSchedulerTest.ATileThatLosesItsStateIsTracedAgainPastAUnitThatIsCommitting` and
`GivesOutATileOnceThoughThePlanListsItTwice`. The suite also simulates 240 farms whose only fault is a full disk.
The two unit tests were seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review reran `worker/failed-read-aborts-keeper` and the 240 farms with full disks, and all held.

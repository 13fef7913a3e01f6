# The copies of a worker that kept crashing were never made again

**Status:** fixed. **Kind:** lost data. **Reproductions:** its tests.

**How it showed.** One of four workers lost its disk, and then died soon after each start. For all of 90 s, 156 blobs had one copy, and the loss of a second disk took 17 regions.

**Found by.** An independent tester of the core, on a real farm.

**Cause.** A repair waits 10 s for a holder that is down, and each new fall began that wait again, although the worker had nothing to wait for.

**Fix.** A repair waits only for a worker that had the region or the tile's state when it went, or that this leader has yet to hear.

**Test.** `coordinator.Placement.DoesNotWaitForAHolderThatLackedTheRegionWhenItWent` and `coordinator.FilmLedgerTest.AnAbsentKeeperIsAwaitedOnlyIfItHadTheState`, which were seen to fail without the fix.

**Cost.** A worker that falls while it is being given a copy is replaced at once, so a few more copies are made.

**Attempts to break it.** An independent tester ran six real workers under load for five minutes, with crash loops, emptied disks and drains. After each of 17
faults every blob and tile was in two domains again, and 1,278 images were right. The copies were counted only after each loop had ended.

# Workers with notice left at once if the disks that stayed were full

**Status:** fixed. **Kind:** lost data. **Reproductions:** `core/notice_beside_a_full_disk`.

**How it showed.** Two of three workers were sent SIGTERM while the third's disk was full, which it was for 3 s more. They ended after 0.2 s of their 60, and took 13 of a scene's 40 regions.

**Found by.** An independent tester of the core.

**Cause.** A worker that was briefly down counted as a possible heir, but not one that was up and could not write just then. With no heir, the leader took the whole farm to be stopping.

**Fix.** Every worker that is up and has no notice is a possible heir.

**Test.** `simulator.Departures.WorkersWithNoticeWaitForALastOneWhoseDiskIsFull`.

**Cost.** If the disks that stay remain full, workers with last copies take their whole notice.

**Attempts to break it.** An independent tester reports: Reran its script, and killed the leader while the only heir was full for 12 s; the leavers waited and nothing was lost, but an heir too small for everything took tiles before regions (tiles-take-the-room-of-regions).

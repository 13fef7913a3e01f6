# Workers with notice handed over 192 images at most

**Status:** fixed. **Kind:** lost data. **Reproductions:** `coordinator/notice_abandons_kept_images`.

**How it showed.** Two of four workers were sent SIGTERM while the farm kept 540 small images. They ended after 25 s, and about 240 jobs had lost tiles.

**Found by.** An independent tester of the coordinators, on the real programs.

**Cause.** The leader opened 96 jobs at most for repair, and kept each for 20 s while it was short of copies. During a notice it always is, since only one staying copy is made.

**Fix.** A finished job has an errand: a handover, a repair, tracing again or upkeep. Each has places of its own in `OpenJobs`, and a job gives up its place when that errand is done. Handovers have
up to 512, and one that is slow is not put off for a minute. A worker fetches the tiles of which it is first keeper before the others, so every tile has one staying copy before any has two.
The 540 images now take 1.7 s.

**Test.** `KeptImages.WorkersWithNoticeHandOverAllThatAFarmMayKeep`, with 4,096 images, and `FilmKeeperTest.FetchesItsOwnTilesFirstAndTheRecordedStateBesideALaterOne`.

**Cost.** The leader may have the tiles of 192 4K frames open for errands, where it had 96.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).

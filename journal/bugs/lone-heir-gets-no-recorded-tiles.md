# A lone heir was not given the recorded states of a running frame

**Status:** fixed. **Kind:** lost data. **Reproductions:** `coordinator/lone_heir_gets_no_recorded_tiles`.

**How it showed.** In mid-frame all workers but one were sent SIGTERM. They waited out their notice, and then up to 13 tiles were lost, and `preview` exited 75.

**Found by.** An independent tester of the coordinators, on the real programs.

**Cause.** A keeper was told only of a tile's best state, and fetched none below its own. One worker's states are not recorded until it has been alone for 30 s.

**Fix.** While only workers with notice have the recorded state, that is the one that keepers are told of (`FilmLedger::last_copy`). A keeper fetches it even if it has a later one.

**Test.** `FilmLedgerTest.ALoneHeirIsGivenTheRecordedStateBeforeALaterOne` and `FilmKeeperTest.FetchesItsOwnTilesFirstAndTheRecordedStateBesideALaterOne`.

**Cost.** Such a tile may be fetched twice, and one unit of it begun again.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).

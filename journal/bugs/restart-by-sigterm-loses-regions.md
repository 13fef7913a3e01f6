# Workers with notice did not wait for a last one that was restarted by SIGTERM

**Status:** fixed. **Kind:** lost data. **Reproductions:** `known/restart_by_sigterm_loses_regions`.

**How it showed.** Four workers of five were sent SIGTERM while the fifth was restarted as systemd does it. They ended at once, with the only copies of 23 regions.

**Found by.** An independent reviewer of what the journal and the promises admit.

**Cause.** A worker that had had notice, or had said goodbye, was taken to be gone for good. Any other was awaited for only 10 s, however long the notice.

**Fix.** Any worker that went down in the last ten minutes may inherit, unless it left because nobody could (`Membership::may_inherit_soon`). With a store that time is still 10 s.

**Test.** `Departures.WorkersWithNoticeWaitForALastOneThatWasStoppedToBeRebooted` and `Succession.NobodyWaitsForAWorkerThatWentWithTheWholeFarm`.

**Cost.** If workers are stopped one after another, the last takes its whole notice. SIGINT ends it at once.

**Since then,** workers on a farm with no store [always wait](workers-miss-a-late-heir.md), so the ten minutes and the second test are gone.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).

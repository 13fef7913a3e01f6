# A worker with notice left early if it was cut off, hung or without a leader

**Status:** fixed. **Kind:** lost data. **Reproductions:** its tests.

**How it showed.** Five of six workers were sent SIGTERM while both coordinators were down for 15 s. They ended after 10 s of their 25, with last copies. One in quarantine, or with a disk that hung, was sent away at once.

**Found by.** An independent reviewer of what the journal and the promises admit.

**Cause.** Both took a passing fault for a lasting one.

**Fix.** The leader lets a worker go only if it has handed all over, or nobody could inherit. A worker gives up on a leader only if its disk is empty.

**Test.** `Departures.WorkersWithNoticeWaitForALeader`, `Departures.AWorkerWithAnEmptyDiskWaitsForNoLeader` and `Succession.AWorkerWithNoticeWhoseDiskHangsIsNotSentAway`.

**Cost.** Workers that are stopped after their coordinators take their whole notice.

**What remains.** A fault that outlasts the notice still leaves last copies on that disk, since the machine is then taken away. And a farm that is down to one worker has one disk, so it can keep only one copy. To stop there would save nothing that it has.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).

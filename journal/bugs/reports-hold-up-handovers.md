# An election or a restarting worker held up every handover and repair of images

**Status:** fixed. **Kind:** lost data. **Reproductions:** its tests.

**How it showed.** After an election, one dead worker that was not yet forgotten made a handover take over 10 s, which is longer than some notices. So did the repair of its own copies.
A worker that restarted stopped both until it had reported on every job, and restarts can follow each other for ever.

**Found by.** An independent tester of the coordinators, as a lead from the code.

**Cause.** No finished job was audited until every worker that was up, or unheard for under 10 s, had reported on it. Only the verdict that a tile is lost needs that.

**Fix.** That verdict still waits. A handover waits for nobody. A repair waits for a restarted worker only if the job has been found sound since the last loss (`Membership::holds_up_repair_of`).
A new leader that hears a process which ran before its election knows that the farm is not starting, and gives up the dead after 3 s.

**Test.** `Departures.ADeadWorkerHoldsUpNoHandoverUnderANewLeader`, `Departures.AWorkerThatDiesWithTheLeaderIsSoonMadeUpFor`, `OpenJobsTest.AHandoverWaitsForNoWorkerThatHasRestarted` and
`OpenJobsTest.AWorkerThatHasRestartedIsAwaitedOnlyUntilAnotherIsLost`.

**Cost.** Some tiles may be copied that a restarted worker turns out to have. They are deleted as spares.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).

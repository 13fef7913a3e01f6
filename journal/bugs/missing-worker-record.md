# A missing record of a worker would have stopped every leader

**Status:** fixed. **Kind:** crash. **Reproductions:** none; it was found by reading.

**How it showed.** It did not. Every `FERRY_ASSERT` and `.at(` of the coordinator was traced back to its inputs. Apart from the records of
jobs and scenes, only this one could be reached, by a damaged etcd.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** `Membership` asserted that the workers' records are numbered without a gap.

**Fix.** A number with no record is vacant, and its worker enrolls again.

**Test.** `coordinator.Membership.ANumberWhoseRecordIsMissingIsVacant`. It was not run without the fix.

**Cost.** None.

**Attempts to break it.** An independent review broke it, with a simulated etcd that goes back in time. If the missing record was that of the
highest number, and a scene was placed on that worker, the leader read past the end of its list and crashed. Every number in a placement is now
at least vacant. `simulator.Stalls.ASceneMayBePlacedOnAWorkerWhoseRecordIsMissing` tests it, and the crash was seen in 2 of 60 seeds before.

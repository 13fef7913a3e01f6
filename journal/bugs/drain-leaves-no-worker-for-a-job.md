# A drain took the only workers that a job fitted

**Status:** fixed. **Kind:** hang. **Reproductions:** `coordinator/drain_leaves_no_worker_for_a_job`.

**How it showed.** Both large workers were drained, and the job stood still though they were up.

**Found by.** An independent tester of the coordinators, on real farms.

**Cause.** A drain looked only at the sum of memory for the scenes' geometry.

**Fix.** It is refused if no other worker could load an unfinished job's shot and index. If that comes about later, the draining workers work again. See [the design](../one-ledger-of-room.md).

**Test.** `simulator.Room.TheLastWorkerThatAJobFitsIsNotDrainedOrIsUsedAllTheSame`.

**Cost.** Such a drain exits 75 until the job has ended.

**Attempts to break it.** None yet by anyone but its author.

# Jobs that fitted no worker were accepted, and held up others

**Status:** fixed. **Kind:** hang. **Reproductions:** `coordinator/refine_skips_the_memory_check`, `operator/oversized_shot_accepted_at_zero_workers`.

**How it showed.** A refinement, or a submit while the workers were down, was accepted and never ended. Small jobs waited a minute behind it.

**Found by.** Independent testers of the coordinators and of operations, on real farms.

**Cause.** Only a plain submit was checked, and only against the workers that were up.

**Fix.** Every way in goes through `check_fit`, which also counts the workers that are down. A job that is too large is passed over, and waits for larger workers. At first it failed in the end, which would have dropped the accepted jobs of a farm that was scaled down for a while. See [the design](../one-ledger-of-room.md).

**Test.** `simulator.Room.ARefinementThatFitsNoWorkerIsRefused`, `simulator.RoomWithAStore.AShotThatFitsNoKnownWorkerIsRefusedThoughAllAreDown`, `simulator.RoomWithAStore.AJobTooLargeForTheWorkersThatComeStopsNoOtherAndIsKept`.

**Cost.** Such a job keeps its place in the queue until it runs or is cancelled.

**Attempts to break it.** An independent tester reports: Replaced large workers with small ones under a job with a large sky, and killed the leader; a small frame took 1 s, and the job ended exactly once large workers came.

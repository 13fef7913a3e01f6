# A push made no progress, and gave no reason, while a large frame was traced

**Status:** fixed. **Kind:** hang. **Reproductions:** `client/busy-farm-starves-push`, H7 and C4 of `known/ledger.md`.

**How it showed.** A push of 0.6 s had not ended after 90 s beside a frame, even with `--patience 5`.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** A task could not take memory from a busy scene's replicas, which fill all that is spare. It then waited in silence, and
so did every task behind it. Chunks and summaries also each counted against the whole budget for sending.

**Fix.** A reservation evicts replicas. A task that the frames themselves leave no room for is passed over, and after five seconds
its worker says so. The client shows that, and exits with 75 when its patience runs out. Chunks have three quarters of the budget,
and summaries the rest.

**Test.** `worker.BakeServiceTest.ReplicasDoNotKeepATaskFromItsMemory`, `ATaskThatTheFramesLeaveNoRoomForSaysSoAndRunsLater` and
`ChunksAndSummariesThatWaitForTheDiskShareOneBudget`.
Each was seen to fail without the fix.

**Cost.** A frame beside a push fetches some replicas again. A push that finds no room gives up after its patience, where it used
to wait. `BakeOutcome` has a new field, `holdup`.

**Attempts to break it.** An independent review had a farm generate a harbor of 150 MB while small frames came and went.
It took 8 s, and gave the id of a local bake.

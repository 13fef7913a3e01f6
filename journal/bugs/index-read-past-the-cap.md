# A worker read an index that it had no room for, and returned free memory too late

**Status:** fixed. **Kind:** crash. **Reproductions:** C1 and C3 of `known/ledger.md`.

**How it showed.** Two of 1,000 workers were once seen over their cap. It was not reproduced.

**Cause.** `BlobSync` read a scene's index even if it could not borrow the memory. The heap's holes were returned only after the
resident size had passed the cap.

**Fix.** An index takes its memory from replicas, and waits if running frames leave too little. A worker that holds none of the
scene does not read it, and one that could never hold it exits and says so. Holes are returned from seven eighths of the cap.

**Test.** `worker.MemoryBroker.AnIndexIsReadOnlyOnceItsMemoryCanBeBorrowed`. The earlier return of holes has no test.
The test was seen to fail without the fix.

**Cost.** A push or a repair on that worker may wait for a frame to end. A worker near its cap spends more time in the allocator.

**Attempts to break it.** None yet.

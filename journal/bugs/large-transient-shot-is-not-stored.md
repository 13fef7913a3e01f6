# With a store, a transient job's large shot was lost with its workers

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** A transient job with a shot of 100 KB was acknowledged, and all workers were destroyed. It never finished.

**Found by.** An independent reviewer of what the journal and the promises admit.

**Cause.** Such a shot was kept neither in etcd nor in the store.

**Fix.** It goes to the store, and the job is acknowledged after that. A store that is known to be in trouble is not waited for, and is given the shot later.

**Test.** `TransientShots.ALargeOneOutlivesAllTheWorkersOfAFarmWithAStore`.

**Cost.** On a farm with a store, each edit of a shot of over 64 KB in `ferry live` waits for the store.

**What remains.** With a store, a count is still shown once a worker has it that has been alone for 3 s. There is no second disk then. If that one is lost, the count stands, and a job that goes on traces the same samples again.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).

# Clocks that are 20 minutes off shut a farm with an S3 store

**Status:** open. **Kind:** hang. **Reproductions:** `promises/skewed_clock_shuts_an_s3_store`.

**How it showed.** With the coordinators 20 minutes ahead, a push exits 75, a job stays queued on new workers, and a stored image cannot be fetched. The reason quotes `RequestTimeTooSkewed`. At 10 minutes all three work.

**Found by.** An independent tester of the core under clocks, cuts and hung disks.

**Cause.** From reading the code: requests are signed with the node's own time, and `failure_of` makes that code a plain refusal. Nothing takes the server's time from the answer and signs again.

**Fix.** None has been tried.

**Test.** `system.skewed_clocks.Ahead.test_an_image_comes_from_s3`, which is marked as expected to fail.

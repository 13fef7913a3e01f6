# A single 503 or 500 from S3 fails `backup`, `backup --list` and `restore`

**Status:** open. **Kind:** refusal of sound input. **Reproductions:** `specs/s3-one-slowdown-fails-backup`.

**How it showed.** Each exits 75 at once. A restore makes over a hundred calls, and any one can end it. Pushes and submits outlast the same error.

**Found by.** An independent reviewer of d44ac740 who compared Ferry with outside specifications.

**Cause.** From reading the code: `unless_failed` in `backup_api.cpp` throws `RefusedForNow` on the first failure.

**Fix.** None has been tried.

**Test.** `system.s3_refusals.SomeRequests.test_a_listing_of_backups_outlasts_one_slowdown`, which is marked as expected to fail. The bug needs a race, so the test also passes if it does not show.

# A bucket with Object Lock takes nothing, and the reason is hidden

**Status:** open. **Kind:** refusal of sound input. **Reproductions:** `specs/s3-object-lock-unexplained`.

**How it showed.** Against a mock that answers as Amazon's reference says, all that the operator gets is "the server answered 400". Any other code that is not in Ferry's table is hidden likewise.

**Found by.** An independent reviewer of d44ac740 who compared Ferry with outside specifications.

**Cause.** From reading the code: with a default retention, a PUT needs `Content-MD5` or a checksum header, and `headers_of` sends neither. `kErrorCodes` lacks `InvalidRequest`.

**Fix.** None has been tried.

**Test.** `system.s3_refusals.SomeRequests.test_a_bucket_with_object_lock_takes_a_scene`, which is marked as expected to fail.

# The test of a resumed push failed now and then

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `known/flaky-push-test`.

**How it showed.** `Push.test_resumes_after_the_client_is_killed` failed once in six runs under load, and at once with slow syncs.

**Found by.** The independent review of 50a9a74 that covered the tests and the records.

**Cause.** The test took files in `incoming/`, and files whose folder was not yet synced, for blobs that had arrived.

**Fix.** The test counts only blobs that are in their place, at a moment when each worker reports just the bytes that are there. It still demands that
none of those is sent again.

**Test.** The test itself. With slow syncs the old one failed, and the new one passes.

**Cost.** None.

**Attempts to break it.** An independent review compared the two tests, and ran the new one. It is as strict: it counts every blob that is in its
place, and leaves out only uploads that were never confirmed.

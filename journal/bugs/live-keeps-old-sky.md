# `ferry live` kept an old sky

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/live-keeps-old-sky`.

**How it showed.** A sky that was replaced by a file with the same modification time was never read again.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** `ShotFileCache` compared only that time.

**Fix.** It compares the file's whole stamp.

**Test.** `system.live.Files.test_a_sky_that_is_replaced_by_one_of_the_same_time_renders_again`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review read the change and reran a reproduction, which held.

# A push failed when its temporary folder was full

**Status:** fixed. **Kind:** false refusal. **Reproductions:** `clients/push_fails_when_tmpdir_is_full`.

**How it showed.** It exited 1, where the manual promises a warning and a whole reading.

**Found by.** An independent tester of the clients.

**Cause.** Only the translator's own writes were taken for a lack of room. Ferry writes the memos that it looks up, and the list of what it wants fetched, to the same folder.

**Fix.** Every write of `MemoExchange` throws `NoScratchRoom`.

**Test.** `system.usd_stale_memos.Means`, seen to fail without the fix.

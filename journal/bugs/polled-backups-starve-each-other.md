# Two programs that poll for backups starve each other

**Status:** open. **Kind:** hang. **Reproductions:** none in the shared set.

**How it showed.** Two programs each repeat their request for a backup every 10 s, as the manual allows. Neither backup is made in 80 s. d44ac740 makes both.

**Found by.** An independent tester of the store and of backups.

**Cause.** `require_idle` cuts `forsaken_at` to 5 s when another backup is asked for. It came with the fix of [refused backups](refused-backup-is-made-later.md).

**Fix.** None yet.

**Test.** None yet. The steps above repeat it.

**Cost.** None.

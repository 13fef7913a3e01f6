# A folder store that hung for over six minutes stays dead after it is mounted again

**Status:** open. **Kind:** hang. **Reproductions:** `promises/remounted_store_stays_dead`.

**How it showed.** After `umount -l` and a new mount, with the old calls still stuck, the leader says "no answer in 20 s" and gives no stored image. After a hang of 150 s it recovered. The hang was a silent FUSE mount, not real NFS.

**Found by.** An independent tester of the core under clocks, cuts and hung disks.

**Cause.** From reading the code: `ThreadedStore::abandon_stalled_calls` gives up a call, but still counts its thread. The leader's probes lose a thread about every 22 s, and at `kMaxThreads`, 16, no more are made.

**Fix.** None has been tried.

**Test.** None. The reproduction needs root, a FUSE mount and nine minutes.

# An etcd member whose disk had been full never returned

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `limits/full-etcd-disk-never-returns`.

**How it showed.** Another file filled a member's disk for some seconds. The member set its good data aside, had no room for a new
copy, and did the same at every restart.

**Found by.** The independent review of 50a9a74 that covered the limits.

**Cause.** The gate took any exit of etcd for an unfit disk, and rejoined at once.

**Fix.** The gate sets nothing aside unless a new copy would fit. Until then it says that it waits for room, and tries the old
data every few seconds.

**Test.** `system.etcd_recovery.FullDisk`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review reran the reproduction, which held, and tried nothing more.

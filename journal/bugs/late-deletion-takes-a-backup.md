# A late deletion took an acknowledged backup

**Status:** fixed. **Kind:** lost data. **Reproductions:** `durability/late_deletion_takes_a_backup`, and K31.

**How it showed.** `backup` exited 0, a delayed deletion landed, and `restore` found no such backup. On a store that could neither put nor delete, a backup went on for ever and stopped collection.

**Found by.** An independent tester of durability.

**Cause.** Giving up needed the store to confirm a deletion. If it did not, the leader made the backup after all, under the same key. A program that removed a backup and made another of that name reused its keys too.

**Fix.** Each attempt has a random generation in its keys. Giving up is one write to etcd, and is final. `DiscardedBackups` deletes the objects afterwards, and again if a late put brings one back, and hides them meanwhile.

**Test.** `BackupMaking.LateDeletionsOfARemovedOneSpareItsNamesake`, `OneIsGivenUpThoughTheStoreCanNeitherPutNorDelete` and `ALatePutBringsNoRemovedOneBack`.

**Cost.** New keys for backups and pins. Those of d44ac740 are still read. That release honours the new pins, but does not list the new backups.

**Attempts to break it.** An independent tester of the store tried the fixes of that area together, not this one alone. That found [starved backups](polled-backups-starve-each-other.md), [a reused name](going-back-loses-a-reused-backup-name.md) and [an emptied location](emptied-former-store-is-never-marked.md).

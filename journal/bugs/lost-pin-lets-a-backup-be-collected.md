# A backup whose pin was lost stayed listed, and the farm deleted its data

**Status:** fixed. **Kind:** lost data. **Reproductions:** `test-operator/lost_pin_lets_a_backup_be_collected`.

**How it showed.** The store lost one object, a pin. After the scene was removed, none of the backup's 254 objects was left.

**Found by.** An independent tester of the operator's tools.

**Cause.** The pins were never compared with the backups.

**Fix.** A backup of this farm that has no pin stops all collection, as a damaged pin does, until it is removed. The leader's log names it.

**Test.** `BackupMaking.NothingIsCollectedWhileOneHasLostItsPin`.

**Cost.** One more listing for each batch of deletions.

**Attempts to break it.** An independent tester of the store tried the fixes of that area together, not this one alone. That found [starved backups](polled-backups-starve-each-other.md), [a reused name](going-back-loses-a-reused-backup-name.md) and [an emptied location](emptied-former-store-is-never-marked.md).

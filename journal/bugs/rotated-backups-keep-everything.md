# With rotating backups, nothing ever left the store

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `operator/rotated_backups_keep_everything`.

**How it showed.** With no scene or job, and one backup of that empty farm, the store had every blob that any backup had seen.

**Found by.** An independent tester of the operator's tools.

**Cause.** A pin had the whole catalog, with the garbage that only the pin before it kept.

**Fix.** A pin has only what `StoreNeeds` names.

**Test.** `BackupMaking.OneDoesNotInheritWhatOnlyTheLastNeeded`.

**Cost.** None.

**Attempts to break it.** An independent tester of the store tried the fixes of that area together, not this one alone. That found [starved backups](polled-backups-starve-each-other.md), [a reused name](going-back-loses-a-reused-backup-name.md) and [an emptied location](emptied-former-store-is-never-marked.md).

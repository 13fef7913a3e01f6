# With rotating backups, nothing ever left the store

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `operator/rotated_backups_keep_everything`.

**How it showed.** With no scene or job, and one backup of that empty farm, the store had every blob that any backup had seen.

**Found by.** An independent tester of the operator's tools.

**Cause.** A pin had the whole catalog, with the garbage that only the pin before it kept.

**Fix.** A pin has only what `StoreNeeds` names.

**Test.** `BackupMaking.OneDoesNotInheritWhatOnlyTheLastNeeded`.

**Cost.** None.

# A store that was not mounted was said to have no backups

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `operator/unmounted_store_has_no_backups`, `specs/s3-listing-404-is-no-trouble`.

**How it showed.** `backup --list` exited 0 with none, and `restore` exited 2. A server that answered every listing with 404 was in no trouble.

**Found by.** An independent tester of the operator's tools, and one of outside definitions.

**Cause.** Keys under `backups/` are in no farm's folder, so no marker was looked for. A listing that was missing passed for an empty one.

**Fix.** Those keys need the asking farm's own marker. A listing that is missing is a failure.

**Test.** `BackupMaking.AStoreThatLacksItsMarkerIsNotSaidToHaveNone`, and `MountedFolder.AListingThatIsMissingIsAFailure`.

**Cost.** None.

**Attempts to break it.** An independent tester of the store tried the fixes of that area together, not this one alone. That found [starved backups](polled-backups-starve-each-other.md), [a reused name](going-back-loses-a-reused-backup-name.md) and [an emptied location](emptied-former-store-is-never-marked.md).

# A store that was not mounted was said to have no backups

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `operator/unmounted_store_has_no_backups`, `specs/s3-listing-404-is-no-trouble`.

**How it showed.** `backup --list` exited 0 with none, and `restore` exited 2. A server that answered every listing with 404 was in no trouble.

**Found by.** An independent tester of the operator's tools, and one of outside definitions.

**Cause.** Keys under `backups/` are in no farm's folder, so no marker was looked for. A listing that was missing passed for an empty one.

**Fix.** Those keys need the asking farm's own marker. A listing that is missing is a failure.

**Test.** `BackupMaking.AStoreThatLacksItsMarkerIsNotSaidToHaveNone`, and `MountedFolder.AListingThatIsMissingIsAFailure`.

**Cost.** None.

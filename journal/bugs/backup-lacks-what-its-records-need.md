# A backup exited 0 while the store lacked part of an image or of a scene

**Status:** fixed. **Kind:** lost data. **Reproductions:** `operator/backup_lacks_finished_image`, `operator/backup_misses_lost_object`.

**How it showed.** The store had 1.5 MB of a 35 MB image, which the restored farm could not trace again. A blob that the store had lost was stored again just after a backup, and was later collected, since the pin lacked it.

**Found by.** An independent tester of the operator's tools.

**Cause.** The old leader judged from its own catalog, passed over any job that was being stored, and looked at no shot, sky or removed scene. The next leader pinned its listing unchecked.

**Fix.** `StoreNeeds` works out what the records need, from the very records that go into the backup. The leader that makes the backup compares that with its own fresh listing, has workers store what is lacking, and pins it.
An image that some store has had, and that is lost for good, stops backups as such a scene does. See [what stored means](../what-stored-means.md).

**Test.** `BackupMaking.WhatTheStoreHasLostIsStoredAgainFirstAndIsPinned`, `NoneIsMadeWithPartOfAnImage` and `NoneIsMadeWithoutTheSkyOfAWaitingJob`.

**Cost.** A backup reads every scene's index. A lack that only the new listing shows is waited on for 10 s.

**Attempts to break it.** An independent tester of the store tried the fixes of that area together, not this one alone. That found [starved backups](polled-backups-starve-each-other.md), [a reused name](going-back-loses-a-reused-backup-name.md) and [an emptied location](emptied-former-store-is-never-marked.md).

# A restore on a mirror deleted the mirror's older backups

**Status:** fixed. **Kind:** lost data. **Reproductions:** none in the shared set.

**How it showed.** A mirror that was copied without deletions kept backups that the farm had removed. A restore there deleted them. No release had this.

**Found by.** An independent tester of the store and of backups.

**Cause.** `discarded-backups` was restored with the other records, and names no location.

**Fix.** That record is not restored. A farm that is *moved* to such a mirror still has it, and that has not been tried.

**Test.** None in the suite. Since `discarded/` is copied to a mirror too, the mirror no longer lists those backups, so the steps no longer reach the fix.

**Cost.** None.

**Attempts to break it.** An independent tester reports: A restore on a mirror that had a removed backup and no tombstone left that backup listed.

# A job failed for want of its sky while the store could not be listed

**Status:** fixed. **Kind:** lost job. **Reproductions:** K29, in part.

**How it showed.** With no worker that had the sky, an outage of `keep-unused` that began with an election failed the job.

**Found by.** An independent tester of the operator's tools, from the code.

**Cause.** The longest wait for a lost blob ran while the store that had it was out of reach.

**Fix.** That time does not count. [What stored means](../what-stored-means.md) says why a job still fails if every copy is really gone.

**Test.** `StoredMeansStored.ASkyIsNotLostHoweverLongTheStoreCannotBeListed`.

**Cost.** None.

**Attempts to break it.** An independent tester of the store tried the fixes of that area together, not this one alone. That found [starved backups](polled-backups-starve-each-other.md), [a reused name](going-back-loses-a-reused-backup-name.md) and [an emptied location](emptied-former-store-is-never-marked.md).

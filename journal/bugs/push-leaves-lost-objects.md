# The push that should mend the store left most lost blobs lost

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `operator/push_leaves_lost_objects`.

**How it showed.** It exited 0 with 41 of 64 lost blobs still missing, and the next frame paused.

**Found by.** An independent tester of the operator's tools.

**Cause.** A push trusted the catalog, which may be an hour old, for every blob that no reader had missed.

**Fix.** `RollCall` looks for each of the scene's blobs that has been neither put nor seen since the push began.

**Test.** `StoredMeansStored.APushStoresAgainWhatTheStoreHasLostUnnoticed` and `APushAsksForEveryLostBlobThatNoWorkerHas`.

**Cost.** A push of known blobs lists the pages that have them, 16 at a time. A repeated push of one triangle to a local folder took 0.12 s, where it took 0.05 to 0.09 s. A new scene costs no call.

**Attempts to break it.** An independent tester of the store tried the fixes of that area together, not this one alone. That found [starved backups](polled-backups-starve-each-other.md), [a reused name](going-back-loses-a-reused-backup-name.md) and [an emptied location](emptied-former-store-is-never-marked.md).

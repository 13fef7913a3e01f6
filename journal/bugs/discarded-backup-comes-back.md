# A backup that was removed or refused comes back, and restores without its scenes

**Status:** fixed. **Kind:** broken promise. **Reproductions:** none on a real farm.

**How it showed.** A put of a backup's records failed, and landed minutes later. By then the backup had been given up or removed, its pin deleted, and its blobs collected. A new farm listed it and restored it with exit 0,
and had scenes and finished jobs with no bytes. The missing pin also stopped all collection.

**Found by.** The [simulation of restores](../simulating-restores.md), in 4 of 120 seeds.

**Cause.** Only the old farm's etcd knew that the backup was discarded. Not even that knew, if the leader was killed just after it had deleted the records.

**Fix.** A backup gets a tombstone in the store before its pin goes, and no farm counts a backup that has one (`coordinator/stored/tombstones.h`).

A full store must still be emptied, so there the pin goes first, and the tombstone follows once there is room. If the farm is lost in between, and a late put lands too, the backup is listed. A store that takes no write cannot be told otherwise.

**Test.** `simulator.Restore.ARemovedBackupThatLandsAgainCountsForNoFarm`, `simulator.Restore.ABackupCanBeRemovedFromAFullStore`, `simulator.Restore.APinLeavesAFullStoreThatGivesNoReason`.

**Cost.** One empty object stays for each backup that is removed, and each listing of backups lists those too. On a full server that does not say so, a removal exits 75, and the pin goes about two minutes later.

**Attempts to break it.** None yet by anyone but its author.

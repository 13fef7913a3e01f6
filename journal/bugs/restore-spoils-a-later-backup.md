# Restoring an earlier backup spoils a later one

**Status:** fixed. **Kind:** lost data. **Reproductions:** none on a real farm.

**How it showed.** A scene was removed, its deletions were delayed, and it was pushed again and backed up. A new farm restored an earlier backup, and was slow to read its scenes' indexes. When the deletions landed, the later backup lacked blobs.

**Found by.** The author of the [simulation of restores](../simulating-restores.md), from the code. A script of two simulated farms confirmed it.

**Cause.** The restored farm collected before it had disowned the old farm's copies. Of two copies of a blob it could keep the one that was condemned, and delete the other as a duplicate.

**Fix.** A restored farm collects nothing until its `Inheritance` is settled.

**Test.** `simulator.Restore.OneOfAnEarlierBackupLeavesALaterOneWhole`.

**Cost.** None: such a farm takes no order until then either.

**Attempts to break it.** An independent tester reports: After a restore of an earlier backup and remove --unused, a later backup restored whole; no deletion was delayed.

# A running farm whose folder was renamed lost pushes, and could not be stopped

**Status:** fixed. **Kind:** data loss. **Reproductions:** `operator/renamed_folder_loses_pushes`, `operator/renamed_farm_is_not_stopped`.

**How it showed.** The workers made their old paths again, and acknowledged a push there. With a new farm at the old path they wrote into its folders, `farm down` stopped none of them, and that of the new farm killed the old one's etcd.

**Found by.** An independent tester of the operator's tools.

**Cause.** A worker locked its folder once, and then went by its path. `farm down` knew processes only by their commands, which name that path.

**Fix.** A disk neither writes nor deletes while its path is not the folder that it locked. `farm down` also goes by where each process's log now is.

**Test.** `LocalDisk.OneThatWasMovedNeitherWritesNorDeletesAtItsOldPath`, and `operators_slips.MovedFarm`.

**Cost.** Two `stat` calls for each write and deletion.

**Attempts to break it.** None yet by anyone but its author.

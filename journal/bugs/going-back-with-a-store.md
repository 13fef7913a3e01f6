# Going back to 289be607 loses a farm's scenes and images once it has used a store

**Status:** fixed. **Kind:** other promise. **Reproductions:** `operator/going_back_with_a_store`.

**How it showed.** After its workers had been replaced, the farm started under 289be607, its scene's regions were lost, and `wait` hung.

**Found by.** An independent tester of the operator's tools.

**Cause.** 289be607 cannot read a store, and sets aside the records of shelved scenes and their jobs, which it erases after `keep-unused`. It checks no version of the farm's own record. A higher `kRecordFormat` would not stop it either: it would start, and take the scenes' blobs for strays.

**Fix.** A farm with a store has three records on which a leader of 289be607 logs the reason and exits, before it hears a worker or a client (`released/store_bar.h`). The job's and the scene's end with a field that 289be607 does not know and d44ac740 cannot parse, so d44ac740 sets them aside, and works.

**Test.** `coordinator.StoreBar.OnlyAFarmWithAStoreHasAJobThatTheFirstReleaseCannotLoad`. The script runs the real program.

**Cost.** Two warnings in the log of d44ac740.

**Attempts to break it.** An independent tester of restores tried the fixes of that area together, not this one alone. That found [a mirror's lost backups](restore-deletes-a-mirrors-backups.md), [a locked farm](bad-index-locks-a-restored-farm.md), [a claim that stays](impatient-restore-leaves-its-claim.md) and [an upgrade in an outage](upgraded-restored-farm-needs-its-store.md).

**Since this was written,** [no earlier release can lead a farm that a later one has led](../going-back.md), which replaces this fix and its test.

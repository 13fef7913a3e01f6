# An old farm that was cut off from the store deletes the restored farm's scene

**Status:** fixed. **Kind:** lost data. **Reproductions:** `durability/cut_off_farm_deletes_after_restore`.

**How it showed.** The old farm removed a scene while its calls hung. A new farm was restored, and took a push of that scene. When the link returned, the old leader deleted all 250 objects.

**Found by.** An independent tester of durability.

**Cause.** The collector went by the last listing of the claims, however old. And the new farm relied on any object that it found, so a deletion that was sent before the restore would have done the same.

**Fix.** The collector lists the claims between condemning a batch and deleting it. A restored farm disowns every copy that was there before it and that its backup does not need (`Inheritance`), so a push stores those blobs again, under other keys.

**Test.** `simulator.Restore.AReplacedFarmSendsNoDeletion`, `simulator.Restore.DeletionsThatWereSentBeforeItTakeNothingThatIsPushedAfterIt`.

**Cost.** A restored farm takes no order until it has listed the store and read its scenes' indices. etcd has 8 bytes for each disowned copy while any is left.

**Attempts to break it.** An independent tester of restores tried the fixes of that area together, not this one alone. That found [a mirror's lost backups](restore-deletes-a-mirrors-backups.md), [a locked farm](bad-index-locks-a-restored-farm.md), [a claim that stays](impatient-restore-leaves-its-claim.md) and [an upgrade in an outage](upgraded-restored-farm-needs-its-store.md).

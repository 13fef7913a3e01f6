# A restored farm never forgets a dead worker

**Status:** fixed. **Kind:** other promise. **Reproductions:** `test-operator/restored_farm_forgets_no_worker`.

**How it showed.** Twelve minutes after a worker had died, the restored farm still knew it.

**Found by.** An independent tester of the operator's tools.

**Cause.** The workers' marks were of the empty farm that was restored into, which `RollbackDetector` took for a sign of a wrong etcd. No worker is forgotten during that.

**Fix.** A restore records the empty farm's id, and its marks are no sign. What the empty farm had noticed of other farms' disks is carried over.

**Test.** `simulator.Restore.TheNewFarmForgetsAWorkerThatDies`.

**Cost.** None.

**Attempts to break it.** An independent tester of restores tried the fixes of that area together, not this one alone. That found [a mirror's lost backups](restore-deletes-a-mirrors-backups.md), [a locked farm](bad-index-locks-a-restored-farm.md), [a claim that stays](impatient-restore-leaves-its-claim.md) and [an upgrade in an outage](upgraded-restored-farm-needs-its-store.md).

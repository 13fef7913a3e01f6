# After a restore, a worker of the old farm undoes what the new one has acknowledged

**Status:** fixed. **Kind:** lost data, wrong answer. **Reproductions:** `operator/old_worker_undoes_push_after_restore`.

**How it showed.** The old farm changed one name and removed another after its backup. The restored farm took new pushes of both, and was scaled to zero. When the old machines joined with their disks, one name meant the old farm's scene, and the other was gone. Later removals, cancellations and expiries came back likewise.

**Found by.** An independent tester of the operator's tools.

**Cause.** Workers' copies and marks went by the farm's id, which a restore keeps. So the restored farm took itself for the old one, with an etcd that had gone back in time.

**Fix.** They go by `LeaderContext::lineage`, which for a restored farm is the hash of its claim. The old workers are another farm's, and only their blobs and tiles are used. A restore leaves out the old farm's history and stamps.

**Test.** `simulator.Restore.TheOldFarmsWorkersBringBackNoneOfItsLaterChanges`.

**Cost.** Old disks no longer bring back what was pushed or submitted after the backup. A farm that d44ac740 restored starts its workers' copies afresh at the upgrade.

**Attempts to break it.** An independent tester of restores tried the fixes of that area together, not this one alone. That found [a mirror's lost backups](restore-deletes-a-mirrors-backups.md), [a locked farm](bad-index-locks-a-restored-farm.md), [a claim that stays](impatient-restore-leaves-its-claim.md) and [an upgrade in an outage](upgraded-restored-farm-needs-its-store.md).

# What a copy of a local farm removes is lost to the original

**Status:** fixed. **Kind:** lost data. **Reproductions:** `test-operator/copied_farm_empties_the_store`.

**How it showed.** A stopped farm's folder was copied, to try something. A scene that was removed on the copy left the store that both had.

**Found by.** An independent tester of the operator's tools.

**Cause.** The copy has the same id and claim, and `farm up` started it on the same store.

**Fix.** `farm up` refuses a copy while the folder that it came from has a farm with the same store. Copies of etcd's disks that are started by hand are not noticed: to the store, each is the one farm with an etcd that has gone back in time, which must go on.

**Test.** `system.copied_farm.CopiedFarm`.

**Cost.** None.

**Attempts to break it.** An independent tester of restores tried the fixes of that area together, not this one alone. That found [a mirror's lost backups](restore-deletes-a-mirrors-backups.md), [a locked farm](bad-index-locks-a-restored-farm.md), [a claim that stays](impatient-restore-leaves-its-claim.md) and [an upgrade in an outage](upgraded-restored-farm-needs-its-store.md).

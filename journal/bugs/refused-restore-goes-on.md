# With a full store, `restore` exits 75 and later replaces a farm that runs

**Status:** fixed. **Kind:** other promise. **Reproductions:** `durability/full_store_lets_restore_replace_a_live_farm`.

**How it showed.** The running farm could not write its probe, so the restore began. Its client gave up. Once there was room it went on by itself, and the running farm was told to stop. Machines that died before their claim did the same whenever they started.

**Found by.** An independent tester of durability.

**Cause.** An unchanged probe was taken for a stopped farm, with no test that the store took writes. The restore was recorded in etcd before its claim was made, and tried for ever.

**Fix.** `Takeover` counts only the time in which it can write beside the probe. Only a client's request begins a step. The claim comes before the record, and one that no restore makes good is withdrawn. The `Restorer` gives up if the store fails or its claim is not the latest. `ferry restore` exits 75 only once the farm has said that it is not restored.

**Test.** `simulator.Restore.IsRefusedForGoodWhileTheStoreIsFull`, `simulator.Restore.TheClaimOfOneThatWasRefusedIsVoidThoughItLandsLater`, `simulator.Restore.OneWhoseClientLeavesGivesTheStoreBack`, `simulator.Restore.MachinesThatDiedBeforeTheirClaimDoNotGoOn`, `simulator.Restore.MachinesThatDiedAfterTheirClaimGiveWayToALaterRestore`, `simulator.Restore.EndsThoughTheCoordinatorsDieAtEachStep`.

**Cost.** A leader that dies just after its claim costs another 25 s of watching.

**Attempts to break it.** An independent tester of restores tried the fixes of that area together, not this one alone. That found [a mirror's lost backups](restore-deletes-a-mirrors-backups.md), [a locked farm](bad-index-locks-a-restored-farm.md), [a claim that stays](impatient-restore-leaves-its-claim.md) and [an upgrade in an outage](upgraded-restored-farm-needs-its-store.md).

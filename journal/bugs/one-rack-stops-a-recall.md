# After etcd has gone back in time, one dead rack of two stops the farm

**Status:** fixed. **Kind:** hang. **Reproductions:** its test.

**How it showed.** By the code, and then in the simulator: the leader waited for the two workers of the dead rack, though the other rack had a copy of every change.

**Found by.** An independent tester of the coordinator.

**Cause.** `Recall::awaited_keepers` asked `copies_among`, to which any two workers are apart while only one rack is up.

**Fix.** It goes by the domains of all the workers that it knows.

**Test.** `simulator.OldState.OneDeadRackOfTwoDoesNotStopAFarmWhoseEtcdHasGoneBack`.

**Cost.** None.

**Attempts to break it.** An independent tester of restores tried the fixes of that area together, not this one alone. That found [a mirror's lost backups](restore-deletes-a-mirrors-backups.md), [a locked farm](bad-index-locks-a-restored-farm.md), [a claim that stays](impatient-restore-leaves-its-claim.md) and [an upgrade in an outage](upgraded-restored-farm-needs-its-store.md).

# A standby with a former `--store` moves the farm back when it is elected

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** By the code, and then in the simulator: after a move, the election of a coordinator that had been overlooked put the farm on the location that lacks all that was stored since.

**Found by.** An independent tester of the operator's tools.

**Cause.** Each leader took its own option for the operator's wish.

**Fix.** etcd has the locations that the farm has left, and which coordinators were given which (`stored/store_choice.h`). A coordinator takes the farm back only if it was once given the present location. Any other leads with the present one, and `status` names it.

**Test.** `simulator.OldState.AStandbyWithAFormerStoreDoesNotMoveTheFarmBack`.

**Cost.** One write to etcd when a coordinator starts. Locations that a farm left under d44ac740 are not known.

**Attempts to break it.** An independent tester of restores tried the fixes of that area together, not this one alone. That found [a mirror's lost backups](restore-deletes-a-mirrors-backups.md), [a locked farm](bad-index-locks-a-restored-farm.md), [a claim that stays](impatient-restore-leaves-its-claim.md) and [an upgrade in an outage](upgraded-restored-farm-needs-its-store.md).

# A farm that moves to a mirror on which a restore was rehearsed takes itself for replaced

**Status:** fixed. **Kind:** other promise. **Reproductions:** `test-operator/drill_claim_poisons_the_copy`.

**How it showed.** A restore was tried on a mirror of the store, and that farm thrown away. When the real farm moved to the refreshed mirror, it said for good that it had been restored elsewhere.

**Found by.** An independent tester of the operator's tools.

**Cause.** A farm obeyed any claim, even one that was there before it came.

**Fix.** The probe now names its lineage. After a move, a claim is withdrawn if the probe beside it is the farm's own for 25 s (`stored/store_probe.h`), which shows that the farm's objects were copied there after the other farm last ran. A farm whose own claim is withdrawn counts as replaced. Otherwise the claim stands, since that restore may have been in earnest, and the refusal names the object to delete.

**Test.** `simulator.Restore.ARehearsalOnAMirrorCountsOnlyUntilThatIsRefreshed`.

**Cost.** After such a move the farm refuses orders for 25 s for each rehearsal.

**Attempts to break it.** An independent tester of restores tried the fixes of that area together, not this one alone. That found [a mirror's lost backups](restore-deletes-a-mirrors-backups.md), [a locked farm](bad-index-locks-a-restored-farm.md), [a claim that stays](impatient-restore-leaves-its-claim.md) and [an upgrade in an outage](upgraded-restored-farm-needs-its-store.md).

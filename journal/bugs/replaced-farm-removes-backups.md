# A replaced farm deletes the new farm's backups

**Status:** fixed. **Kind:** lost data. **Reproductions:** `test-operator/replaced_farm_removes_the_backup`.

**How it showed.** The old machines were started with their script that rotates backups. It removed one that the new farm had made, with exit 0.

**Found by.** An independent tester of the operator's tools.

**Cause.** Both farms have one id, and requests for backups never looked at the claims.

**Fix.** They are fenced as orders are, and each deletion of a backup or a pin follows a fresh listing of the claims (`StoreClaim::remove`).

**Test.** `simulator.Restore.AReplacedFarmTakesNoOrderOnceItsLinkIsBack`.

**Cost.** One listing for each deletion.

**Attempts to break it.** An independent tester of restores tried the fixes of that area together, not this one alone. That found [a mirror's lost backups](restore-deletes-a-mirrors-backups.md), [a locked farm](bad-index-locks-a-restored-farm.md), [a claim that stays](impatient-restore-leaves-its-claim.md) and [an upgrade in an outage](upgraded-restored-farm-needs-its-store.md).

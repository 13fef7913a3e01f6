# A replaced farm deletes the new farm's backups

**Status:** fixed. **Kind:** lost data. **Reproductions:** `test-operator/replaced_farm_removes_the_backup`.

**How it showed.** The old machines were started with their script that rotates backups. It removed one that the new farm had made, with exit 0.

**Found by.** An independent tester of the operator's tools.

**Cause.** Both farms have one id, and requests for backups never looked at the claims.

**Fix.** They are fenced as orders are, and each deletion of a backup or a pin follows a fresh listing of the claims (`StoreClaim::remove`).

**Test.** `simulator.Restore.AReplacedFarmTakesNoOrderOnceItsLinkIsBack`.

**Cost.** One listing for each deletion.

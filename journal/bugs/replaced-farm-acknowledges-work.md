# A farm that has been replaced acknowledges pushes and images, which the new one collects

**Status:** fixed. **Kind:** lost data. **Reproductions:** `known/replaced_farm_acknowledges_work`.

**How it showed.** The old farm was started again after a restore. `push` and `submit` exited 0, the job was `done` and `stored`, and the new farm then deleted all 255 objects.

**Found by.** An independent review of what the journal admits.

**Cause.** A later claim only stopped collection, and set a text.

**Fix.** `StoreClaim` lists the claims after each order and each change to a backup, before it is acknowledged. A scene is held, and a job `done`, only after a listing that began once the store had it all. [One case remains](../replacing-a-farm.md#what-cannot-be-had), which no design can close.

**Test.** `simulator.Restore.AReplacedFarmThatStartsAgainTakesNoOrder`, `simulator.Restore.AReplacedFarmTakesNoOrderOnceItsLinkIsBack`, `simulator.Restore.AReplacedFarmWhoseWorkersAloneReachTheStoreCallsNothingStored`.

**Cost.** With a store, one small listing for each order and at the end of each frame. No job is `done` while its leader cannot list the store, though its image is delivered.

**Attempts to break it.** An independent tester of restores tried the fixes of that area together, not this one alone. That found [a mirror's lost backups](restore-deletes-a-mirrors-backups.md), [a locked farm](bad-index-locks-a-restored-farm.md), [a claim that stays](impatient-restore-leaves-its-claim.md) and [an upgrade in an outage](upgraded-restored-farm-needs-its-store.md).

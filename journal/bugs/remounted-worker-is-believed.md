# A worker whose mount was changed to a former copy of the store was still believed

**Status:** fixed. **Kind:** lost data. **Reproductions:** its tests.

**How it showed.** Two of three workers had put blobs and packs, and were then given a copy of the store at the same path while they ran. A push exited 0 and its job was `done`. Once the workers were destroyed, the image could not be fetched.

**Found by.** An independent tester of the core, who read [the earlier fix](worker-puts-in-a-former-copy.md).

**Cause.** The leader looked for one object of each worker's process in a term.

**Fix.** A worker says which volume took each blob, and the leader believes it only for the volume on which it has found one. A job is done only once a listing has shown every pack that was reported. If one is missing, no worker is believed until it has been checked again.

We first had the leader look for the first and the last blob of each batch, which would also catch an S3 address that comes to mean another server. Those keys lie all over the store, so `SmallStore.APushGoesAtItsPace` made 22 listings for 8, and passed its limit of 55.9 s in each of three variants.
It would also have missed a mount that changed twice in a batch, and made a submit with a new image wait for a listing. A bucket has no volume, so a worker whose address is led to a copy while it runs is still believed for blobs, until one of its packs is missed or the store is listed.

**Test.** `simulator.Remounts`, and `system.remounts` on real mounts.

**Cost.** One listing for each job, beside the listing of the claims that `done` already waited for. A push costs nothing more unless a mount has changed.

**Attempts to break it.** An independent tester found that the fix holds for a mount over the old one, but not for `umount` and then `mount`, which reuses the device number. The push exited 0, and its scene was lost with the workers.
A volume is now also known by its mount's unique id and its root's time of birth. That script (`fixes4/unmounted_and_mounted_worker_is_still_believed`) passes, and so does a new test of `system.remounts`, which did not end without the change.
Before Linux 6.8 a mount's id is reused too, so there it takes a file system that gives times of birth.

# A quick restart has the worker's regions copied

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** A worker was back half a second after it was killed, and yet other disks got copies of its regions.

**Found by.** The simulator, when smaller regions shifted its timing.

**Cause.** There were two. A restarted worker is down until etcd has recorded it, and the leader has already forgotten what it held, so a review in those few milliseconds takes it
for one that never had the copies. That was found by reading. And any change of membership had the shares levelled by count, though a push deals a few regions less evenly, by their bytes.

**Fix.** A worker that is down and has not yet listed its disk is awaited as one that has them. The second cause has [its own entry](restart-copies-regions.md).

**Test.** `simulator.OldImages.AreNotCopiedForARestartNorAreTheirScenesRegions` and `HaveNoRegionCopiedForARestartAtAnyMoment`.

**Cost.** None.

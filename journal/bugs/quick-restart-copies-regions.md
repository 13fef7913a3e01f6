# A quick restart has the worker's regions copied

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** A worker was back half a second after it was killed, and yet other disks got copies of its regions.

**Found by.** The simulator, when smaller regions shifted its timing.

**Cause.** A restarted worker is down until etcd has recorded it, and the leader has already forgotten what it held. A review in those few milliseconds took it
for an absent worker that never had the copies.

**Fix.** A worker that is down and has not yet listed its disk is awaited as one that has them.

**Test.** `simulator.OldImages.AreNotCopiedForARestartNorAreTheirScenesRegions`.

**Cost.** None.

# A worker's quick restart could have regions copied

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its tests.

**How it showed.** The simulator's tests of restarts failed twice, once timings and the sizes of regions had changed.

**Found by.** Those tests.

**Cause.** There were two. A restarted worker is down until etcd has its session, and has reported nothing, so a tick in those milliseconds had all its regions repaired.
And a push deals regions by their bytes, but shares are levelled by their number, after any change of workers, so the first restart moved some.

**Fix.** Such a worker is awaited. Shares are levelled only when there are other workers to share among.

**Test.** `simulator.OldImages.AreNotCopiedForARestartNorAreTheirScenesRegions`, which was seen to fail without either.

**Cost.** A worker that was given too little for want of disk no longer gets more by a restart alone, but when the workers or the leader next change.

# The first restart after a push moves regions

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its tests.

**How it showed.** The simulator's tests of restarts failed once the sizes of regions had changed.

**Found by.** Those tests.

**Cause.** A push deals regions by their bytes, but shares are levelled by their number, after any change of workers, so the first restart moved some.

**Fix.** Shares are levelled only when there are other workers to share among.

**Test.** `simulator.OldImages.AreNotCopiedForARestartNorAreTheirScenesRegions`, which was seen to fail without the fix.

**Cost.** A worker that was given too little for want of disk no longer gets more by a restart alone, but when the workers or the leader next change.

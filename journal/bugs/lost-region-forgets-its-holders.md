# A region whose holders were down was given to workers that had only part of it

**Status:** fixed. **Kind:** misleading message. **Reproductions:** its test.

**How it showed.** A job that was paused in a cut named machines that were up, and said that their copies were gone. They had never had one.

**Found by.** A run on real machines. An independent tester suspected the cause by reading.

**Cause.** Each second, `RegionCopies::adopt` put another worker that had the region's own blob first among the holders of a lost region, and dropped the last. Such a worker may lack the region's other blobs.
After four seconds the two that had all of it were holders no more. No blob was lost, but the leader no longer knew who had the region.

**Fix.** The holders that are down and had all of it keep the first places. A holder that is up is said to have no copy, and not to have lost one.

**Test.** `coordinator.LostRegion.KeepsTheHoldersThatHadAllOfItHoweverManyHaveItsOwnBlob`.

**Cost.** None.

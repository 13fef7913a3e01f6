# A job was acknowledged with its shot in one failure domain, if the other was lost during the submit

**Status:** fixed. **Kind:** a risk of data loss. **Reproductions:** its test.

**How it showed.** A farm of two racks lost the last worker of one while a submit waited for slow disks. The job was acknowledged, though only workers of the other rack had its shot. etcd had it too.

**Found by.** The simulator's seed 166, after a change to the timing of batches.

**Cause.** Two workers of one domain count as apart while no other domain can write. A submit is refused in that state, but that was checked only before the shot was stored.

**Fix.** `BlobDirectory::store_common` succeeds only if the farm can still take new data, if it could at the start. The client tries again, and is refused for now.

**Test.** `BlobDirectory.AShotIsNotSavedInOneDomainBecauseTheOtherWasLostMeanwhile`, which was seen to fail without the fix.

**Cost.** None.

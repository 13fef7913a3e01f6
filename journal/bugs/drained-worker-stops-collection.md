# A drained worker that was left running stopped all collection

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `known/drained-worker-stops-collection`.

**How it showed.** With a slow etcd, none of a removed scene's 658 copies was deleted in 70 s, while the log said that they had
been.

**Found by.** The independent review of 50a9a74 that covered the tests and the records.

**Cause.** The drain withdrew every worker's offer twice a second, so no slower sweep could finish.

**Fix.** Offers are withdrawn only after a change of workers, since a leaving worker is never asked to vouch. The log counts what
workers say that they deleted.

**Test.** `coordinator.Drainer.CollectionGoesOnBesideADrainedWorker`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review read the change and ran the reproduction again, and found nothing.

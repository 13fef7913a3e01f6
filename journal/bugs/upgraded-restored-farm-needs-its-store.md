# A farm that d44ac740 restored takes no order if it is upgraded while its store is down

**Status:** open. **Kind:** hang. **Reproductions:** none in the shared set.

**How it showed.** Submits exit 75 with "the restored farm is listing its store". Seen in one run. A farm that was never restored renders.

**Found by.** An independent tester of the store and of backups.

**Cause.** `Leader::handle` refuses orders until `Inheritance` knows what the farm needs, which takes a listing.

**Fix.** None yet.

**Test.** None yet. The steps above repeat it.

**Cost.** None.

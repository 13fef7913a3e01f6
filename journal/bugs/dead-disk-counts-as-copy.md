# A disk that gave only errors went on counting as a copy

**Status:** fixed. **Kind:** lost data. **Reproductions:** `promises/dead-disk-counts-as-copy`.

**How it showed.** A minute after a disk had died under a running worker, 311 of its 340 blobs had one copy, and `doctor` said
that there were two of everything.

**Found by.** The independent review of 50a9a74 that covered the promises.

**Cause.** The scrub doubted one blob for each failed read, slept for a second after each, and retried all the failed ones before
every eighth new one.

**Fix.** A failed trial write starts a scrub of all blobs and tile states. The scrub does not sleep while any is untried, and
retries the failed ones one at a time. After four failures in a row every unverified blob stops counting until it has been read.
Nothing that cannot be read is deleted.

**Test.** `store.BlobStoreTest.AFewFailedReadsInARowUnlistEveryBlobUntilItHasBeenRead`, which was seen to fail without the fix.

**Cost.** A disk that fills up is also read through once.

**Attempts to break it.** An independent review read the change and ran the reproduction again, and found nothing.

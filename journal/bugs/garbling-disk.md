# One disk that garbled its writes hung jobs and pushes

**Status:** fixed. **Kind:** hang. **Reproductions:** `worker/garbling-disk`.

**How it showed.** A job stood at 73% and a push never ended, and no worker was shown as in trouble.

**Found by.** The independent review of 50a9a74 that covered the worker.

**Cause.** Nothing that was written was compared with what the disk then had. So damaged blobs and tile states counted as copies,
and the disk passed its trial writes.

**Fix.** Every blob, file of tile states and trial is read back before it counts, and a difference is a failed write. Each trial
writes other bytes.

**Test.** `store.BlobStoreTest.WhatTheDiskGarblesIsNotListedAndCountsAsAFailure`, which was seen to fail without the fix. The
simulator has the fault `garbling-disk`.

**Cost.** One more read for each blob of up to a megabyte, and for each file of tile states, which a preview waits for. Larger
blobs were read back already.

**Attempts to break it.** An independent review read the change, ran the reproduction again and swept the simulator with this fault,
and found nothing. A later sweep found that [a garbled file could come back after a power loss](garbled-file-comes-back.md), which is fixed.

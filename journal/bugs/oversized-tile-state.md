# A tile state over 1 MB was dropped, and traced again for ever

**Status:** fixed. **Kind:** hang. **Reproductions:** `worker/oversized-tile-state`.

**How it showed.** A shot with every AOV, 17 groups and many objects in each pixel stayed `running` at 992 of 1,023
samples, with no reason.

**Found by.** The independent review of 50a9a74 that covered the worker.

**Cause.** `TileStore` passed over any state above 1 MB in silence, and a sound one can take 1.6 MB.

**Fix.** The limit is gone. A state's size follows from its shot, and a file's rows are checked against their checksum
and the file's length.

**Test.** `store.TileStoreTest.KeepsTheLargestStateThatATileCanHave`. The reproduction showed the bug before the fix,
and holds after it.

**Cost.** None.

**Attempts to break it.** An independent review put the limit back, and saw the test fail.

# A file that had failed its check came back after a power loss, and counted as a copy

**Status:** fixed. **Kind:** lost data. **Reproductions:** `ferry_simulator --rivals --seed 7301926`, at an earlier commit.

**How it showed.** In one of 1,600 seeds, a job was acknowledged though the only copy of its shot was garbled. On a larger farm it would
have had one sound copy, until the scrub reached the other.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** [The check of what a disk has written](garbling-disk.md) came after the file had been given its name. A file that failed was
removed, but a removal is not synced. So a power loss brought it back, as would a crash just before the check, and a worker that starts
lists every file that has a name.

**Fix.** A blob, a file of tile states or a file of records is flushed and read back while it is still a draft. Only then is it named.

**Test.** `store.BlobStoreTest.WhatTheDiskGarbledIsNotListedAfterAPowerLoss` and
`store.TileStoreTest.AStateThatTheDiskGarbledIsNotKeptAfterAPowerLoss`, which were seen to fail without the fix.

**Cost.** A file of under 256 KB makes one more trip to the disk, since its data is written before its sync.

**Attempts to break it.** An independent review read every place that names a file. It found that the last chunk of a blob of several was checked as the page cache had it, if it was under 256 KB,
and not as the device had. Every last chunk is now flushed and read back first, which costs one more read of it (`store.BlobStoreTest.TheLastChunkIsCheckedAsTheDeviceHasIt`, which was seen to fail without that). It tried no real power loss.
Another review pushed 194 MB, with blobs of more than one chunk, to three workers, four times with that change and four without. It took 2.9 to 3.9 s against 2.5 to 4.4, but for one push of 36 s with the change,
on a machine that was heavily loaded, whose cause was not found. 60 seeds with garbling disks and crashes in writes passed.

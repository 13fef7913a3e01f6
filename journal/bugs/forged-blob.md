# An artist could forge another's blob

**Status:** fixed. **Kind:** security. **Reproductions:** `security/forged-blob`, and S1 of the ledger.

**How it showed.** Twenty lines of arithmetic gave other bytes with the id of Bob's sky. His job then rendered under
them, and `ferry verify` passed it.

**Found by.** The independent review of 50a9a74 that covered security.

**Cause.** `BlobId::of` was XXH3-128, which is not built against an adversary.

**Fix.** An id is the first 128 bits of the SHA-256, from OpenSSL. That covers blobs, chunks, receipts' keys and
digests. Blobs that an earlier version left are not rewritten or deleted, so the farm can go back. When the scrub finds
a file that is named by its XXH3, it lists it under an alias, the second half of the SHA-256 of that id, which no blob
of this version can have. Records of format zero reach their indexes, shots and images through those aliases, so these
are held, copied and fetched as before. A client may upload only under a true SHA-256, and none of its chunks may be
part of a copy between workers. Accepting either hash under one name would not do: it is as easy to give bytes the XXH3
of a new id as of an old one.

**Test.** `store.BlobStoreTest.TakesNothingUnderAFormerIdAndAnAliasOnlyFromAWorker`,
`store.BlobStoreTest.KeepsWhatAnEarlierVersionLeftButOnlyUnderItsAlias` and
`coordinator.OldRecords.AJobOfFormatZeroHasItsBlobsHeldUnderTheirAliases`, which do not build without the fix. The id in
`tests/base/hash_test.cpp` is now that of SHA-256. `tools/check_upgrade.py` passes from 50a9a74. It caught a first
version of this fix that let old jobs' shots be collected.

**Cost.** Every scene must be pushed again, and every baked folder baked again. Scripts that upload blobs must name them
by SHA-256. A core hashes 1.4 GB/s with the SHA extensions, and 0.4 GB/s without. In one run on a busy machine, pushing
a folder of 500 MB took the client 1.4 s of CPU time instead of 0.9, and the workers 6.7 s instead of 5.4. Every read of
a region from disk pays the same rate. To find two blobs of one's own with one id takes about 2^64 hashes. A blob that
was forged before the upgrade, under the SHA-256 of a texture yet to be pushed, is listed under that id from a worker's
start until its first scrub has read it. Reads of whole blobs refuse it even then, but reads of pages would not.

**Attempts to break it.** An independent review upgraded a farm of 50a9a74 with TLS and 13 jobs, five times restarted it
and killed two workers and the leader, and then went back. Ten old blobs were gone, and an unfinished job could not go
on. A repair had filed copies under their aliases, the originals had been collected as surplus, and the old version
deleted the copies. The scrub now gives every such file its former name.
`store.BlobStoreTest.FilesACopyOfAnAliasWhereTheEarlierVersionWouldFindIt` was seen to fail without that. The same run
now loses nothing, and after `ferry remove --unused` every image and shot is still there. The reproduction's forged
uploads are refused. The older test of the hash is as strict as it was.

# A worker read an index that it had no room for, and returned free memory too late

**Status:** fixed. **Kind:** crash. **Reproductions:** C1 and C3 of `known/ledger.md`.

**How it showed.** Two of 1,000 workers were once seen over their cap. It was not reproduced.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** `BlobSync` read a scene's whole index to list its regions' blobs, even if it could not borrow the memory. The heap's holes
were returned only after the resident size had passed the cap.

**Fix.** The listing reads the index in blocks of 256 KB, and keeps only the rows of the worker's own regions
(`worker/storage/region_listing.h`). So it borrows nothing, and waits for nothing. Holes are returned from seven eighths of the cap.

**Test.** `worker.RegionListing`, which does not build without the fix, and
`worker.MemoryBroker.ReturnsTheHeapsHolesBeforeTheCapIsReached`, which was seen to fail without it.

**Cost.** The first tables of an index are read twice. A worker near its cap spends more time in the allocator.

**Attempts to break it.** An independent review broke the first fix, which made the listing wait for memory, and made a worker exit if
it could never have enough. Six workers of 64 MB, in memory cgroups, traced a scene with an index of 7 MB. A push of a second such scene
stood at 28% until that frame was paused. After the workers had been restarted one by one, the second scene was "0% there", and a submit
of it hung. With the present fix the push and the submit both ended beside the frame, and no worker was killed for memory.

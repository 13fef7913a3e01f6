# A damaged copy of a texture gave a wrong image

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `worker/swapped-texture`.

**How it showed.** On one worker a texture's file was overwritten with another texture of the same size. The job was done with
half its pixels wrong, and later jobs got the same pages from the caches.

**Found by.** The independent review of 50a9a74 that covered the worker.

**Cause.** Pages are read alone, so the blob's id cannot check them, and a page's checksum covered only its bytes and its offset.

**Fix.** The checksum also covers the texture's fingerprint, a hash of its shape and texels that the index records. Every reader
checks it before a page enters a cache, so no cache needs to be emptied. The other checksums and keys were read for the same gap,
and have none: regions, masks, prototypes and shots' images are checked whole against their ids, a tile state names itself under
its checksum and is compared with the name asked for, and a tile's pixels and a cached value have their names under their
checksums.

**Test.** `scene.TexturePage.FailsItsChecksumInAnotherTexture`, which cannot be built without the fix.

**Cost.** Textures, the index (`FerryIx5`) and parts (`FerryPt4`) have new formats, so every scene must be baked or pushed again.
A request for a page is 32 bytes, and was 24. `ferry bake` hashes each texture's texels once more.

**Attempts to break it.** An independent review saw the test fail with the fingerprint left out. While a farm ran, it
swapped 260 blobs of equal sizes on one worker, swapped 165 tile files on another, and overwrote a third's with older
ones. Frames, fetches and two refinements kept the right bits. The older tests of pages are as strict as they were.

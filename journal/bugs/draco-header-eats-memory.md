# A Draco header of a few bytes took gigabytes

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `import/draco-header-eats-memory`.

**How it showed.** A file of 635 bytes took 1.46 GB with `--memory 400MB` before it was refused.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** Ferry checked the count in the JSON, and the library fills its tables by the counts in its own stream.

**Fix.** Those counts are read first, for both of Draco's encodings, and must fit in `--memory`. The number and width of a stream's attributes come
after its faces, so the decoder is stopped there to check them too.

**Test.** `import.GltfCompression.ADracoHeaderMayNotClaimMoreThanTheMemory` and `DracosAttributesMayNotClaimMoreThanTheMemory`, which were seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review encoded a small mesh with four attributes of 100 components each. In both encodings the first fix
let it take more than its memory, so the check of attributes was added.

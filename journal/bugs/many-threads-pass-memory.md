# Many threads took `ferry render` past a small `--memory`

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** A harbor of 2 GB on 32 threads took 148 MB with `--memory 128MB`, and 118 MB with 64. It had done so before rays shared their reads.

**Found by.** An independent reviewer, in an attempt to break [another fix](large-region-read-for-every-ray.md).

**Cause.** Each thread holds its rays, and regions that the cache may have evicted. The caches have a floor, so nothing made room for many threads.

**Fix.** It uses at most one thread for each 10 MB, as a bake limits its own, but always as many as eight. The first case then took 123 MB.

**Test.** `system.render_memory.ManyThreads`, which was seen to fail without the fix.

**Cost.** A small `--memory` uses fewer cores. That frame of 960 x 540 still took 97 MB with 96, and 68 MB with 64, for [another reason](writing-passes-memory.md).

**Attempts to break it.** An independent review ran the test's frame four times, on two cores and on eight. It took 65 or 66 MB of its 100, and the image was that of two threads, bit for bit. It tried no larger scene.

# Small workers refused a scene whose cut-outs kept every texel

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** Eight soft masks of 4,096 take 130 MB since [masks keep every texel](cut-out-shrunk-to-1024.md). Workers of 128 MB had rendered that
scene, and now refused it. `ferry render` exceeded a small `--memory`.

**Found by.** An independent reviewer, in an attempt to break [another fix](cut-out-shrunk-to-1024.md).

**Cause.** A mask was whole in memory with each region that used it.

**Fix.** A mask that is larger than the largest of before, about 1 MB, stays on the disk of the worker that serves it, and is read in pages of 4 KB through
the cache of texture pages (`scene/paged_blob.h`). It is checked against its id when it is opened, and each page against a checksum that was taken then.
A replica still holds its masks whole, since it must not depend on the disk. No format and no pixel has changed.

**Test.** `test_large_masks.LargeMasks`, which was seen to fail without the fix, and `scene.PagedMask`.

The eight masks of 4,096 were also rendered on three workers of 128 MB, which peaked at 93 MB. The bits were those of the earlier build, and were right again after three of a
worker's copies had been overwritten. `ferry render --memory 64MB` peaked at 46 MB.

**Cost.** That frame took 1.4 s where it took 0.9 s with its masks whole, on a loaded machine. A lookup in such a mask goes through the page cache twice, and a compute thread waits for the disk if the page is not there. `ferry info` and
`ferry status` count such masks among the textures.

**Attempts to break it.** An independent review overwrote, cut short and deleted all but one copy of six masks in mid-frame, on workers of 48 and 64 MB, with replicas and without. It also
killed a worker, drained one, and put pipes that never answer in place of one's masks. Each image had the bits of one machine, and `verify` agreed. With every copy damaged, the job paused and said so.

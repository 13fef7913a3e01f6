# `ferry render` all but hung on a region whose masks were larger than `--memory`

**Status:** fixed. **Kind:** hang. **Reproductions:** its test.

**How it showed.** Eight soft masks of 4,096 under `--memory 64MB` had taken 0.2 s for a small frame. Once
[masks kept every texel](cut-out-shrunk-to-1024.md), even 64 paths did not finish in 25 s.

**Found by.** An independent reviewer, in an attempt to break [another fix](cut-out-shrunk-to-1024.md).

**Cause.** The region and its masks, 130 MB, were evicted as soon as they were read, and so were read and hashed again for every few rays. So were any
three or more regions that rays kept crossing: each ray read what it needed, and the tracer answered evictions by taking fewer rays at once, down to one.

**Fix.** The cache always has room for the two largest regions, with their companions. They took that memory anyway, since a thread holds
one while it reads the next. The frame now takes 0.5 s. A farm never gets there, since it refuses a scene with such a region.

Once the cache has evicted, a thread takes 1,024 paths at once, and the rays that need the same region wait for each other, as [a worker's do](../rays-by-region.md). With 100 MB
of triangles in regions of 24 MB, and `--memory 64MB`, a small frame that had not ended after 30 s takes 4.5 s. A view of the harbor in 40 MB fell from over 40 s to 11 s, and
in 64 MB its CPU time is as it was. No pixel has changed.

**Test.** `render.Reference.KeepsARegionThatIsLargerThanItsMemory`, `KeepsTwoRegionsThatItsMemoryCannotHoldTogether` and
`ReadsARegionForManyRaysIfMoreThanTwoDoNotFit`. Each was seen to fail without its fix.

**Cost.** Each thread's rays take 1 MB more of `--memory`. Regions that do not fit must still be read again, a few times for each thousand rays.

**Attempts to break it.** An independent review put four soft masks of 4,096 in each of two regions that every ray crossed. With a `--memory` of 64, 128
or 200 MB, 2,048 paths did not finish in 20 s, and the process took 170 MB all the same. The first fix had made room for only one region. A second review timed the case of
three or more, which was left then, and made rays share their reads. A third rendered a harbor of 2 GB in 128 to 512 MB, on 4 to 32 threads, and every frame that it let finish had the
bits of one with room to spare. With 4 or 6 threads it took 3 to 21% more CPU time than before the reads were shared, and with 32 threads 30 to 80% more. Those are single runs on a loaded
machine. [32 threads passed a small `--memory`](many-threads-pass-memory.md), before and after.

# `ferry render` all but hung on a region whose masks were larger than `--memory`

**Status:** fixed. **Kind:** hang. **Reproductions:** its test.

**How it showed.** Eight soft masks of 4,096 under `--memory 64MB` had taken 0.2 s for a small frame. Once
[masks kept every texel](cut-out-shrunk-to-1024.md), even 64 paths did not finish in 25 s.

**Cause.** The region and its masks, 130 MB, were evicted as soon as they were read, and so were read and hashed again for every few rays.

**Fix.** The cache always has room for the two largest regions, with their companions. They took that memory anyway, since a thread holds
one while it reads the next. The frame now takes 0.5 s. A farm never gets there, since it refuses a scene with such a region.

**Test.** `render.Reference.KeepsARegionThatIsLargerThanItsMemory` and `KeepsTwoRegionsThatItsMemoryCannotHoldTogether`. Both were seen to fail without their fixes.

**Cost.** None. If rays keep crossing three or more such regions that do not fit together, they are still read again and again, and
the frame needs a larger `--memory` to end in useful time.

**Attempts to break it.** An independent review put four soft masks of 4,096 in each of two regions that every ray crossed. With a `--memory` of 64, 128
or 200 MB, 2,048 paths did not finish in 20 s, and the process took 170 MB all the same. The first fix had made room for only one region.

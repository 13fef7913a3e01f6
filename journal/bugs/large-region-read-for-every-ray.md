# `ferry render` all but hung on a region whose masks were larger than `--memory`

**Status:** fixed. **Kind:** hang. **Reproductions:** its test.

**How it showed.** Eight soft masks of 4,096 under `--memory 64MB` had taken 0.2 s for a small frame. Once
[masks kept every texel](cut-out-shrunk-to-1024.md), even 64 paths did not finish in 25 s.

**Cause.** The region and its masks, 130 MB, were evicted as soon as they were read, and so were read and hashed again for every few rays.

**Fix.** If the largest region with its companions cannot fit in the cache, the cache grows by that much. The region took that memory
anyway. The frame now takes 0.5 s. A farm never gets there, since it refuses a scene with such a region.

**Test.** `render.Reference.KeepsARegionThatIsLargerThanItsMemory`, which was seen to fail without the fix.

**Cost.** None. Regions that each fit, but not together, are still read again and again.

**Attempts to break it.** None yet.

# Cut-outs were shrunk to 1,024 texels in silence

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/cut-out-shrunk-to-1024`.

**How it showed.** A mask of 4,096 with stripes two texels wide was an even haze.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** A mask is resident with its geometry, and was averaged down to bound its size.

**Fix.** A mask keeps every texel, in tiles of 16 by 16 that are even, a bit a texel or a byte a texel.

**Test.** `scene.AlphaMask.KeepsEveryTexelOfALargeImage`. The script was seen to fail without the fix.

**Cost.** A mask of 4,096 takes up to 2.4 MB if it is cut hard, and 17 MB if it is soft all over, on the disk of each worker that uses it. It took 1 MB.
Scenes must be pushed again.

**Attempts to break it.** An independent review reran the script, and baked eight masks of 4,096 that are soft all over into one region. Its
geometry grew from 8 MB to 130 MB. A farm with workers of 128 MB had rendered it, and [refused it](large-masks-refused.md). `ferry
render` with a small `--memory` [all but hung](large-region-read-for-every-ray.md). Both are fixed.

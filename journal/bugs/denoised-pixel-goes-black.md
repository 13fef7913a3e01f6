# `--denoise` darkened narrow crops

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `operator/denoised-pixel-goes-black`.

**How it showed.** A flat sky of 1 became 0.02 in a crop of one pixel, and strips one pixel wide were up to a fifth too dark.

**Found by.** The independent review of 50a9a74 that covered the operator's tools.

**Cause.** The library takes what lies outside an image for black.

**Fix.** An image under 16 pixels wide or high is given a margin that repeats its edges.

**Test.** `system.denoise.Denoise.test_a_flat_field_stays_flat_in_the_narrowest_crops`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review reran the reproduction, which held. It denoised a flat sky in 36 sizes. The mean was always within
0.4%. Images with no margin keep the library's own error in single pixels, which was up to 15%, or 30% where the width was a multiple of 16. That was
[fixed later](denoiser-spoils-edges.md).

# `--denoise` darkened narrow crops

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `operator/denoised-pixel-goes-black`.

**How it showed.** A flat sky of 1 became 0.02 in a crop of one pixel, and strips one pixel wide were up to a fifth too dark.

**Cause.** The library takes what lies outside an image for black.

**Fix.** An image under 16 pixels wide or high is given a margin that repeats its edges.

**Test.** `system.denoise.Denoise.test_a_flat_field_stays_flat_in_the_narrowest_crops`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** None yet.

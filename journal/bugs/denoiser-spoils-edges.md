# `--denoise` spoiled an image's edges, and left noise in narrow crops

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A flat field of 1 had pixels near its corners that were 15% off, and a noisy one 35 to 75%, at widths that were a multiple of 16 and at others. A crop under 16 pixels
wide or high kept much of its noise.

**Found by.** An independent reviewer, in an attempt to break [another fix](denoised-pixel-goes-black.md).

**Cause.** The library takes what lies outside an image for black, and [only narrow images had a margin](denoised-pixel-goes-black.md). That margin repeated the edges, which draws
noise out into streaks. The library then takes the whole image's noise for detail.

**Fix.** Every image gets a margin of 16 pixels that mirrors it. With Intel's own program, in six sizes, a flat field's worst pixel went from 4 to 21% off to 0.4%.

**Test.** `test_denoise.Denoise.test_it_stays_flat_to_the_corners_of_any_frame` and `test_a_narrow_crop_is_denoised_too`, which were seen to fail without the fix. The comparison
with Intel's program now gives it the same margin, and has the same tolerance.

**Cost.** The layer `denoised` has changed, and is no longer what Intel's program makes of the bare image. A 4K frame has 2% more pixels to denoise. A strip of one or two pixels
stays noisy.

**Attempts to break it.** An independent review denoised a noisy flat field at five sizes from 1 x 1 to 17 x 16, some with overscan, and each stayed within 8% of its value. The comparison with
Intel's program is as strict as it was.

# With no pixel filter, a soft cut-out was speckled at any number of samples

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** In a shot whose filter had a radius of zero, each pixel of a veil was either clear or opaque, whatever the samples and the seed. So was its
shadow under a point light.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** A hash of the ray decides whether it passes a cut-out, so that every region gives the same answer. All the samples of such a pixel cast the same rays.

**Fix.** If the filter's radius is under a sixteenth of a pixel, the hash also takes 15 bits of the sample's number and the seed, which a shadow ray carries with
it. Other shots keep their pixels.

**Test.** `test_light_limits.Extremes.test_a_soft_cut_out_converges_though_every_sample_of_a_pixel_casts_the_same_rays`, which was seen to fail without the fix.

**Cost.** In such a shot a shadow ray takes up to four more bytes on the wire.

**Attempts to break it.** An independent review lit a floor through six veils and three soft panes, some instanced, with a point and with a sharp sun. At two seeds the mean
was within 0.5% of the closed form and every pixel within four standard errors, and a farm without replicas gave the same bits. It found that a ray along an edge was
[tested twice](soft-cut-out-tested-twice.md).

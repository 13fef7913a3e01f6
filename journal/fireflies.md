# Fireflies: a clamp, and regularization from the ray cone

**Topic:** Shading and lights. **Question:** How are fireflies removed? **Answer:** By a clamp, and by regularization. **Key number:** The waterfront loses 4.4% of its light

**Decision.** A shot may ask for `clamp` and `regularize`. The clamp limits a sample's indirect light, and regularization raises
roughness to 0.4. The harbor's shots ask for both, with a clamp of 10, or 3 in the street. **Date:** 2027-01-05. **Status:** in use.

**Since this was written,** a farm [clamps most samples where they are traced](clamp-by-turn.md), to the same bits.

## The problem

The waterfront and the street were speckled at 256 samples, and the waterfront still at 1,024: a hundredth of its pixels had 94% of the
error. A path that leaves a hull finds the sun's reflection in the water only by chance. The README's pictures had been cleaned by a
filter that Ferry did not have.

## The clamp

It bounds the whole sample. The first clamp did that by a budget that the path carried. A shadow ray cannot report back, so it was charged even if it
was then blocked, and [a sun outside darkened a sealed room](bugs/clamp-charges-blocked-light.md). The second clamped each contribution by itself, so
[a sample could add 14 times the stated value](bugs/clamp-does-not-bound-a-sample.md). A sample's indirect light now meets at its home, and is scaled
there. The figures below were measured with the first.

## Regularization

It needs to know whether the path has been diffused. The ray cone, which chooses texture levels, already adds up the roughness of every
bounce, so no new state was needed, and a glossy bounce regularizes in proportion.

Mean luminance of the 200 MB harbor's waterfront against the unbiased frame, at 192 x 108 x 256. One seed; the target was 5%.

| Roughness | Clamp | Luminance | The hull in a full-size crop, at 128 samples |
|---|---|---|---|
| off | 10 | -4.2% | |
| 0.5 | 4 | -5.7% | Smooth |
| 0.35 | 4 | -5.1% | Grainy |
| 0.35 | 10 | -4.1% | |
| **0.4** | **10** | **-4.4%** | |

We expected regularization to keep the light that a clamp loses. It does not here. The sun is 13 degrees above the water, and a rough
dielectric reflects much less at such an angle than a smooth one. What it buys is the lack of speckle at a clamp high enough to leave
ordinary indirect light alone.

A frame that asks for none of this runs 0.3% more instructions than before (the waterfront, counted by Cachegrind), and has the same bits.
At 1600 x 900 x 256 the waterfront has no speckle, though a faint grain remains on the tall ship's hull.

## The street

At full size the street's wet cobbles still sparkled. That is direct light, which neither setting touches. They mirror hundreds of small lamps up the
hill, and the light tree takes no account of gloss, so half of their light came from the few rays that hit a lamp by luck. `bench/clean_frames.py` counts
a speck where a pixel is 32 of 255 brighter than all around it in a frame with another seed. These are of 160 x 120 pixels of cobbles, at 4K and 256 samples:

| The cobbles' roughness | Specks in a million pixels | Grain, of 255 |
|---|---|---|
| 0.32, as baked | 12,135 | 23 |
| 0.5 | 885 | 10 |
| 0.7 | 0 | 6 |

So the shot now makes them rougher (0.65), and they look dry. That mends the shot and not the renderer, for which a light tree that knows the glossy lobe
would be needed. Its clamp is now 3, which costs 2% of the frame's light.

Crops of the 2 GB harbor at 4K and 256 samples, each 400 x 260, and whole frames at a small size. The target for luminance is for a whole frame.

| | Specks in a million | With no clamp or regularization | Luminance against that |
|---|---|---|---|
| Waterfront: the tall ship's hull | 10 | 20,212 | -10.5% |
| Waterfront: a near boat | 0 | 20,798 | -10.1% |
| Waterfront: all, at 384 x 216 | 0 | 9,054 | -4.6% |
| Street: cobbles | 0 | 11,769 | -7.6% |
| Street: a balcony beside a lamp | 183 | 1,606 | -3.8% |
| Street: all, at 320 x 180 | 104 | 7,014 | -2.2% |

Whole frames of the 20 GB harbor, at 4K and 256 samples, were then rendered on 25 machines (f5adb48). The waterfront met both limits; its figures were not kept. The street had
45 specks in a million, against 10,753 with no clamp or regularization, and its luminance was 2.2% low. Those frames were counted by the script, and not looked at.

The street's walls keep a fine grain, and it misses the benchmark's limit of 20 specks. Making its ironwork and flagstones rougher too gave 144 on the
balcony and 52 in all, which was not worth the duller look.

## Denoising

The target was less error from 16 samples and the denoiser than from 128 samples without. The error is the mean square of the displayed value, of 255,
against a frame with another seed. These are of the 2 GB harbor at 960 x 540, one run each, with references of 1,024 samples, or 256 for `street` and `dusk`.
A reference's own noise adds the same to both columns.

| | Denoised, 16 | Plain, 128 | |
|---|---|---|---|
| Kitchen | 44 | 206 | Met |
| `street` | 49 | 77 | Met |
| `dusk` | 186 | 277 | Met |
| `market` | 21 | 34 | Met |
| `waterfront` | 34 | 25 | Missed |
| `aerial` | 41 | 14 | Missed |

The relative error agrees in each row. The two that miss are sunlit, so they have little noise, and are full of leaves and tiles that are smaller than a pixel, which the
denoiser blurs. In a strip of the frame at 4K, where those are larger, the waterfront's two errors are level (31 and 30), and `aerial` still misses (28 and 16).

None of these closed the waterfront's gap, so none was built: guides of 128 samples (31), dividing the albedo's noise out (34), the mean of two runs on
turned images (34), and mixing a tenth of the noisy frame back in (36).

## Lights that cast no shadows

Such a light is found by light sampling alone, with no shadow ray, and rays from rough surfaces pass through it. Otherwise multiple
importance sampling would give part of its light to rays that can be blocked, and a faint shadow would remain. The cost is more noise
from a big light on a glossy surface.

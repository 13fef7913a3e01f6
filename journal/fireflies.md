# Fireflies: a clamp for each path, and regularization from the ray cone

**Decision.** A shot may ask for `clamp` and `regularize`. The clamp is a budget that the path carries, and regularization raises
roughness to 0.4. The harbor's shots ask for both, with a clamp of 10. **Date:** 2027-01-05. **Status:** in use.

## The problem

The waterfront and the street were speckled at 256 samples, and the waterfront still at 1,024: a hundredth of its pixels had 94% of the
error. A path that leaves a hull finds the sun's reflection in the water only by chance. The README's pictures had been cleaned by a
filter that Ferry did not have.

## The clamp

Most renderers clamp each contribution by itself, so a sample of 8 bounces may add 14 times the stated value. Ferry's clamp is meant to
bound the whole sample. A sample's light is never in one place, since shadow rays end on other workers and go straight to the film. So
the path carries what it has spent, in two bytes that its record had spare. They travel only when they are not zero, so a frame with no
clamp sends the same bytes as before. A shadow ray is charged even if it is then blocked, because it cannot report back.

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
ordinary indirect light alone. The street loses 0.8%. Its wet cobbles still sparkle, since that is direct light, which neither setting touches.

A frame that asks for none of this runs 0.3% more instructions than before (the waterfront, counted by Cachegrind), and has the same bits.
At 1600 x 900 x 256 the waterfront has no speckle, though a faint grain remains on the tall ship's hull.

## Lights that cast no shadows

Such a light is found by light sampling alone, with no shadow ray, and rays from rough surfaces pass through it. Otherwise multiple
importance sampling would give part of its light to rays that can be blocked, and a faint shadow would remain. The cost is more noise
from a big light on a glossy surface.

# Denoised layers

**Topic:** Shading and lights. **Question:** How do denoised light groups and expressions still add up, and how is a light's halo removed? **Answer:** Each is denoised alone, and the denoised beauty is then shared out to fit them; pixels near a light are denoised again without it. **Key number:** The error round a bright lamp falls from 150 to 3

**Decision.** `--denoise-layers` denoises each layer with the library's middle network, and fits the results to the denoised beauty. Every denoised layer of light has its halos removed.
**Date:** 2027-01-10. **Status:** in use.

**Problem.** Only the beauty was denoised, so a compositor who graded a light group lost the denoising. The network is not linear, so layers that are denoised one by one no longer add up.

## Adding up

These were weighed by argument, and only the last was built.

| Option | For and against |
|---|---|
| Multiply the denoised beauty by each layer's share, smoothed by one linear filter | It is cheap, and keeps every sum. But a dim light's shadow hardly shows in the beauty, so the filter would blur it, and that is the layer which is graded up. |
| Denoise each, and scale the groups to the beauty | It serves the groups. Expressions may overlap, may add up to each other, and one such as `emission` is in several sums at once. |
| **Denoise each, and fit strands to them** | A strand is the light that is in just one set of the layers. Any values of the strands give layers that add up in every way, and are never negative. |

The strands come from the film itself, which is given some light for each state of the paths' automaton and each group. In each pixel, iterative proportional fitting scales the strands to each layer in turn, and last to the beauty.
Its convergence decides only how near a layer stays to the network's answer, and never whether the sums hold.

Some layers add up only because of the scene: `direct`, `indirect` and `emission` do if nothing transmits. So the fit first looks for layers that share no strand and are all of the noisy beauty in every pixel, and drops the strands outside them.
That search is greedy, from each layer in turn, so it can miss such a set among many overlapping expressions. A farm's blocks each add up, and so do their faded sums.

## Alpha

Alpha goes through the network for bounded values, with the same guides. The network leaves small errors in what is solid or empty, which a plate would show. So a pixel keeps its 0 or 1 if all within three pixels have that too, or all within one if the network agrees to 0.005.

## Halos

Beside a bulb of radiance 2,000, a wall of 0.15 came out at 0.31 two pixels away, and the glow reached eight. These are errors of 8 denoised samples, as the mean square of the displayed value. A script made all but the last row.

| | A rectangle of 3,000 | A bulb | `street` |
|---|---|---|---|
| The library alone | 16.6 | 3.17 | 55.6 |
| A second pass with the light clamped to 16 times its ground, used for all but the light's own pixels | 18.4 | 6.21 | 65.0 |
| The light painted out, and its neighbours left alone | 15.9 | 3.14 | 56.8 |
| The same, only darkening, and only for lights of 256 times their ground | 12.9 | 2.88 | 57.5 |
| **The same, taking away at most a thousandth of the light** | 12.8 | 2.88 | 56.2 |

Within two to five pixels of the lights the error falls from 150 to 3.1 for the rectangle, and from 44 to 0.26 for the bulb. The brightest pixel there was 4.6 times the truth, and is now 1.13.

**Wrong guesses.** The pixels that touch a light looked like halo, since none of their samples had hit it. But the pixel filter does give them some of the light, and the network knows that. And a clamped light still had a glow.

**The price.** `street` has 1% more error, where thin parts of a lantern that are truly bright get darkened, and takes 14% longer to denoise. A picture with no such light costs no second pass. A defocused light is left as it was, glow and all, because it has no hard edge.

## What is left

- Frames are still denoised one by one, with no variance layer.
- The page's denoised download has the beauty and its alpha, and no further layers.

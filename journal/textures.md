# Textures

**Topic:** Shading and lights. **Question:** How are textures stored and filtered? **Answer:** In pages of 32 x 32 texels, at a level that the ray chooses. **Key number:** One sample a pixel reads 2 to 13% of the harbor's textures

**Decision.** Textures are stored in pages of 32 x 32 texels, and the ray alone chooses the MIP level.
**Date:** 2027-01-04. **Status:** in use.

Texels are more than half of the harbor's bytes, and a worker that lacks one must fetch it before
the path can go on. So a frame should read few, and a lookup should need one small thing.

## Pages

A page is 32 x 32 texels of one MIP level. This was reasoned, and no other size was built.

- At 4,360 bytes it is about one read from a disk, and a scattered bounce that wants four texels
  does not drag in many more. A 64 x 64 page would cost that ray four times the bytes.
- It repeats a column and a row of its neighbours, so a bilinear lookup needs exactly one page, and
  a parked hit waits for one reply a texture. That costs 6% here, and would cost 13% at 16 x 16.
- It ends with its own checksum, which covers its place in the blob. A blob's hash can be checked
  only by reading all of it, and the point is not to.

## What a frame reads

A 1 GB harbor with 597 MB of textures, at 1920 x 1080 and one sample, as of 160e1bc. The figure is
`texture_bytes` of `ferry render --stats`, with a cache that evicts nothing.

| Shot | MB | Share |
|---|---|---|
| waterfront | 57.8 | 9.7% |
| aerial | 78.5 | 13.2% |
| street | 12.1 | 2.0% |
| market | 10.2 | 1.7% |

More samples find more: at 960 x 540 the street read 9.4 MB with four samples, and about 8 with one.

## Collapsed mappings read the finest level

On `aerial`, most pages were first wanted by diffuse bounces, and little of each was used. We guessed that
a bounce widens the ray cone too little. **Wrong:** four times the spread saved under 1%. The footprint was
an area in texture coordinates, and where a mapping collapses to a line, as on top of the harbor's boxes,
that area is zero from any distance. Since 3cfbd56 the steeper coordinate sets a least footprint.

A 4 GB harbor at 960 x 540 with 8 samples. MB that the frame reads:

| Most anisotropy | waterfront | aerial |
|---|---|---|
| No limit | 81.4 | 139.9 |
| No limit, and four times the spread | 80.9 | 139.7 |
| 64 | 52.0 | 58.2 |
| **8** | 46.7 | 37.8 |
| 8, and four times the spread | 45.9 | 37.4 |

The pictures' means moved by 0.04%, and the median block of 20 x 20 pixels by 0.02%. The kitchen still passes
against pbrt's. The spread was left alone, and [later narrowed](bugs/atlas-gaps-darken-bounce-light.md). The figures elsewhere on this page are from before this change.

Rays from the camera and from mirrors [no longer keep to this limit](bugs/thin-things-lose-their-texture.md).

## Bump maps need a finer level

The kitchen's red cushion was much brighter than in pbrt's reference. Its bump map was averaged over
a whole pixel, and the mean of many slopes is flat. The mean of their shading is darker.

pbrt shrinks every footprint as the samples grow. We can't: the first n samples must be the same in
every render. So rays from the camera and from mirrors read bump and normal maps over a fixed share
of their footprint's width. The kitchen is at the reference's 256 x 144 with 2,048 samples, and the
harbor at 960 x 540 with one.

| Share | Cushion over pbrt's | Its mean error | Bread bin over pbrt's | Street, MB | Aerial, MB |
|---|---|---|---|---|---|
| 1 | 1.45 | 0.50 | 1.07 | 4.6 | 23.9 |
| 1/2 | 1.19 | 0.26 | 1.14 | 5.7 | 27.1 |
| **1/4** (37a0d4d) | 1.04 | 0.16 | 1.20 | 8.1 | 34.6 |
| 1/8 | 1.02 | 0.15 | 1.22 | 10.2 | 59.5 |
| 1/16 | 1.00 | 0.15 | 1.22 | 10.8 | 125.4 |
| the finest level | 1.03 | 0.15 | 1.22 | 11.9 | 169.6 |

A quarter gets nearly all there is to get, and beyond it the bytes double with each level.

## Steep bumps are lit by their own normals

A tester's bump-mapped floor was 53% off pbrt's, and filtering was suspected. But the table above stops moving at a quarter, while the bread bin stays
a fifth too bright. There was a second cause. Ferry leans a shading normal back until its mirror direction clears the true surface, and the diffuse lobe
used that normal too, so a steep bump got the light of a gentle one. The diffuse lobe now keeps the bump's own normal, and a plane with a slope of three
matches Lambert's law to 0.001.

The tester's floor was not at hand, so one like it was made: smooth noise as heights, seen from 30 degrees above. The table gives Ferry's direct light over
that of pbrt's rule, which was evaluated texel by texel. A bump map that is left a metre high, as in Bitterli's scenes, is like the last row.

| RMS slope | Under a sky, before | Now | Under a sun 45 degrees up at the side, before | Now |
|---|---|---|---|---|
| 0.3 | 1.00 | 1.00 | 1.01 | 1.00 |
| 1 | 1.27 | 1.20 | 1.32 | 1.22 |
| 3 | 1.35 | 1.20 | 1.61 | 1.36 |
| 30 | 1.45 | 1.05 | 1.70 | 1.09 |

So the old rule gives an error like the tester's. What is left comes from bumps that face away from the viewer. pbrt lights those from behind, so that they
point into the floor and are nearly black. Ferry turned them about the true normal when these tables were made. That
[swapped light and shade](bugs/bumps-turned-round.md) beyond a line, so it now keeps their own normal. The gap to pbrt is a difference of model and no error:
against the same heights as real geometry, with 8 bounces and slopes of 0.3, 1 and 3, bumps gave 1.00, 1.01 and 1.08 under a sky.

These are the red of the kitchen's two bump maps, over pbrt's picture, with 4,096 samples and each object's whole Cryptomatte:

| | Bread bin | Its mean error | Cushion | Its mean error |
|---|---|---|---|---|
| The leaned normal (3244dbd) | 1.09 | 0.14 | 1.01 | 0.19 |
| **The bump's own normal** | 1.02 | 0.08 | 0.80 | 0.24 |
| The same, leaning straight toward the true normal | 1.02 | 0.08 | 0.73 | 0.29 |
| The same, and turning every lobe's normal that faces away | 1.02 | 0.08 | 0.81 | 0.24 |

The cushion seems to have got worse, and the last two rows were wrong guesses at why. The cause is the MIP level. Its map is white with thin dark lines, and
is a metre high, so it is flat where a level is white and all but vertical elsewhere. Now that steep slopes count, the level decides its brightness:

| Share of the footprint | 1 | 1/2 | **1/4** | 1/8 | The finest level |
|---|---|---|---|---|---|
| Cushion over pbrt's | 1.75 | 1.19 | 0.80 | 0.64 | 0.67 |
| Bread bin over pbrt's | 0.96 | 1.00 | 1.02 | 1.05 | 1.05 |

pbrt's picture is filtered too, and lies between two of Ferry's levels. The old 1.01 was steep bumps that were too bright, on a level that was darker than
pbrt's. A quarter is the nearer to the unfiltered surface, so it stays. Neither picture is the truth: at 2, 4 and 8 times the reference's size the cushion had 0.66, 0.61 and
0.67 of its red.

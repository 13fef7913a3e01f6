# The closest sample

**Topic:** Shading and lights. **Question:** How does a depth come from one sample, and stay exact on a farm? **Answer:** Each pixel keeps the least of its hits, in an order that takes in every stored value. **Key number:** 0.4% more instructions

**Decision.** `closest_depth`, `closest_position`, `closest_normal` and `closest_motion` give a layer the value of the pixel's closest hit. One [part of the film](film-parts.md) keeps that hit.
**Date:** 2027-01-10. **Status:** in use.

**Problem.** Arnold's and Karma's usual depth is that of one sample, and a defocus or a merge by depth needs it. Ferry's was a mean, so 63 pixels at the edge of a card lay in the air before the wall.

## Breaking ties

A minimum has no order, but two samples may have one depth and different positions. That is the usual case for a wall that faces the camera.

| Option | For and against |
|---|---|
| The lower sample number wins | `FirstHit` would carry the number through shading and the outbox, in every frame. |
| A minimum for each channel | A position's three coordinates would come from different samples, and lie on no surface. |
| **Compare the depth, and then the other stored values** | Two hits that tie in all of them give the same image, so nothing more is stored. |

Floats are ordered totally once what is not finite, and the negative zero, have been made zero. Sums hid those two cases before.

## Which samples count

Each of Ferry's samples belongs to one pixel, and is placed by the pixel filter, so it may lie 1.5 pixels from the centre. Keeping only those within the pixel's square would make thinner outlines. But a pixel with few samples might then have
colour and no depth, and the fringe of an object's colour would be given the depth of the background. So all of a pixel's samples count, and the depth is above zero exactly where alpha is.

## Names

Compositors' templates read `depth.Z` whatever its filter, so the closest sample takes the plain name. A shot may want the mean too, and `--denoise` asks for the mean normal by itself. The mean is then `normal_mean`.
Renaming the closest layer in that case was rejected, because adding `--denoise` would have changed what `normal` means.

## Cost

`ferry render` of a harbor of 20 MB, at 48 x 27 and 64 samples, counted by Cachegrind, ran 3,113.6 M instructions with no layer, 3,116.4 M with `depth`, and 3,125.1 M with `closest_depth`. A stored pixel takes 8 bytes for the depth, and 40 for all four layers.

# Beams of camera rays

**Topic:** Finding hits. **Question:** Can the camera rays of a pixel share their walk? **Answer:** Yes: one beam lists what they may meet, and the one caster does the rest. **Key number:** Casts take 0.94 to 0.98 of the time outdoors

**Decision.** When 32 or more rays in a row leave one point in nearly one direction, one beam opens their nodes for them. They then start from
a short chain of nodes that lists what the beam came to. **Date:** 2027-01-08. **Status:** in use.

## The problem

Camera rays took 13% of the caster's steps in `market` and 21 to 33% outdoors. The 64 of a pixel open the same nodes and unpack the same leaves.

## The design

A packet, with a ray in each lane, would be a second caster: instances, cut-outs, ties, curves and absent regions would all be written twice.
A beam only prunes. It is a `SlabRay` with the least near scale and the greatest far scale of its rays, and that test is monotone, so it passes every box that any of them does.
It copies boxes unchanged, so each ray's entry distances keep their bits, and with them its cursor.

A beam does not know where its rays end. It goes front to back until it has listed 14 things that are not plain nodes, and lists the unopened nodes after those.
The last lane of each node in the chain is half of space, so that a hit before it cuts off all the rest.

## Figures

Time in the caster over that without beams, at 4K and 64 samples, by the method of [fitted-top.md](fitted-top.md), after 490,000 paths. One run each.

| | Waterfront, two patches | Aerial | Kitchen | Market |
|---|---|---|---|---|
| At most 128 rays, 7 listed, no leaf unpacked | 0.95, 0.98 | 0.98 | 0.97 | 1.02 |
| The same, unpacking the listed leaves | 0.92, 0.99 | 0.99 | 0.96 | 1.06 |
| That with at most 64 rays | 0.93, 0.98 | 0.98 | 0.96 | 1.05 |
| **Any number of rays, 14 listed, 7 unpacked** | 0.94, 0.98 | 0.96 | 0.95 | 1.05 |
| Its steps a ray, before and after | 18.7, 15.5; 17.7, 16.6 | 28.6, 27.6 | 11.5, 10.4 | 21.9, 20.6 |

That patch of `market` lost 4% again in three more runs. Another gave 1.02, and tiles from all over its frame 0.94.

The guess was a tenth outdoors. But the fitted top had already put what the camera sees near the root, and a beam stops at an instance, where `aerial` has most of its steps.
A camera with an aperture, or one that moves, has no two rays from one point, and gains nothing.

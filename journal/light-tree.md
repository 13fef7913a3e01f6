# Choosing a light

**Topic:** Shading and lights. **Question:** How is one light chosen from 100,000? **Answer:** By a tree that weighs each cluster's mean light, and not a bound on it. **Key number:** Noise of 0.22, down from 1.04

**Decision.** A light is chosen by a tree that weighs each cluster by its mean light, and not by an upper bound.
**Date:** 2027-01-04. **Status:** in use.

Each bounce sends one shadow ray, so it must choose one of up to a million lights well, in a small
part of a path's time.

The figures are from `bench/lights_bench.cpp`. Noise is the relative deviation of 16 samples of direct
light; it is the same on every run. Times are from a busy machine, where equal runs differed by up to
a factor of two; they are the least seen. The rigs:

- **room**: a window and three strips, as in the kitchen.
- **3k**, **100k**: a flat town of spots, bulbs and windows under a dim sky.
- **day**: 3k under a bright sun and sky. **indoors**: the same, with sun and sky in shadow.

## The guess at a cluster's light

The first tree (5ad7303) followed Conty Estevez and Kulla: a bounding sphere and cone, the largest
cosines that they allow, and a distance no less than the radius. Its noise more than doubled from 3k
to 100k, though a receiver's neighbourhood is the same in both. So far clusters were taking samples
from near lamps.

| Guess | room | 3k | 100k | Commit |
|---|---|---|---|---|
| Intensity alone, among clusters in view | 0.223 | 1.563 | 1.850 | a0d2efd |
| Sphere, largest cosines | 0.173 | 0.456 | 1.038 | 5ad7303 |
| The same, distance no less than a quarter of the radius | 0.172 | 0.271 | 0.387 | a0d2efd |
| The same, cosines mostly from the centre | 0.135 | 0.245 | 0.396 | a0d2efd |
| Box; 1 / (near x far); mean height over near distance | 0.096 | 0.194 | 0.250 | 7527097 |
| The same, intensity as flux over the cone's solid angle | **0.096** | **0.163** | **0.219** | 4979258 |

A bound is needed only to know when a chance may be zero; the weight should be a mean. A sphere round
a flat district rises far above the horizon, and its box does not. The first try with boxes was no
better in the towns (0.297, 0.503), because it took the cosine at the centre, where it is least.

A box counts as no nearer than 1/16 of its radius. At 1/8 the towns gave 0.178 and 0.306. At 1/32
they gave 0.169 and 0.197, but day rose from 0.031 to 0.038.

Splitting by orientation as well as position, with solid angle in the cost, was expected to matter.
It did not (0.164 and 0.219), so the builder splits by position, at a cost of intensity times
squared diagonal. No rig has dense emitters that face opposite ways, where it still might.

## Sun and sky against the tree

Unshadowed irradiance can be guessed for each, but not whether there is a roof.

| Odds (7527097) | 3k | day | indoors |
|---|---|---|---|
| Equal | 0.232 | 0.071 | 0.324 |
| By the square root of the guess | **0.163** | **0.031** | **0.895** |
| By the guess | 0.149 | 0.027 | 2.530 |

Either extreme is over twice as noisy as the square root somewhere. The square root is within 15% of
the best outdoors, and pays for it indoors: a closed room is better rendered without its sun.

## Near triangles

| By solid angle within (7527097) | room noise | ns a sample |
|---|---|---|
| Never | 0.1094 | 100 |
| One longest edge of the centroid | **0.0965** | **120** |
| Two | 0.0961 | 157 |
| Always | 0.0954 | 219 |

## What it costs

| | room | 3k | 100k |
|---|---|---|---|
| `sample`, ns | 120 | 280 | 870 |
| `intersect`, ns | 18 | | 73 |
| Resident | 824 B | 0.55 MB | 19 MB |
| Build | | | 0.18 s |

On the whole kitchen (49e0977; 640 x 360, 32 samples) the median noise is 0.183 and the RMS 0.337,
against Cycles' 0.198 and 0.358. The first tree gave nearly the same (journal/beside-cycles.md), so
the room's gain does not show there.

Lights are 9% of the kitchen's profile. They were 11% until a shadow ray checked its light's exact
box before the triangle test.

Reading a shot of 100,000 lights (18 MB of JSON) and rendering four pixels peaked at 135 MB while the
whole document was held as JSON, and at 88 MB once lights were read one at a time. It takes 0.7 s.

## Exactness

A node's weights are rounded up to whole tickets, so their sums are exact and no child is rounded
out. The choice has 24 bits, too few for 100,000 lights; 24 more below them come from another of
the sample's numbers, which keeps its strata.

## Known weakness

A dim lamp very near the receiver hides in a cluster of bright far ones. With 4,000 lamps spread over
60 octaves of distance, each shedding the same irradiance, 200,000 samples of the first tree found
only 72% of the light. Every lamp has a chance, so this is noise and not bias.

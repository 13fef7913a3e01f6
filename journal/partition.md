# Cutting a scene into regions

**Topic:** Importing and baking. **Question:** Where are regions cut? **Answer:** At planes that come from a sample and snap to a grid. **Key number:** A 1% edit changes 2.8% of the bytes, against 87% with medians

**Decision.** Regions are cut at planes that come from a sample of the scene and snap to a grid, so that an edit moves few of them.
**Date:** 2027-01-04. **Status:** in use.

The cut must be the same in memory and on disk, move little when the scene is edited, end on any
input, and send few rays to regions that they do not hit. The code is `src/bake/split.cpp`,
`partition.cpp` and `src/geometry/cover.cpp`.

## Planes come from a sample

Every triangle and instance has a rank, a hash of its id. A cell's plane is a function of its 512
lowest-ranked items. In memory they are the front of an array that is sorted once. On disk, the
items below some rank hold the exact sample of every cell several levels down, so one pass makes up
to 64 cells with the planes that the in-memory code would choose. The sort also hides the order of
arrival. `Baker.CutsOnDiskAsItDoesInMemory` compares the blobs.

A histogram was not built: under a 20 km ground quad all the detail falls in one bin.

Planes balance counts, and bytes decide when to stop. A cell is welded before its BVH is built, and
split again if it turns out too big. Only the BVH's size is guessed, so a region can pass its size
by a little; the tests allow a sixteenth.

## How much room a plane has to snap

The plane is the point of the coarsest power-of-two grid that leaves at least some share of the
centres on each side (`kLeastShare`). The edit replaces one of 100 tiles of terrain by one with
twice the triangles, in 16 KB regions. Measured at d93b976, over 50 edits, changing that constant:

| Least share | Bytes changed, mean | Worst | Edits over 10% | Kitchen's regions |
|---|---|---|---|---|
| 0.499, the median | 87% | 96% | 49 | 282 |
| 0.42 | 16% | 50% | 29 | 304 |
| 0.35 (8c6c6e7) | 5.3% | 13% | 4 | 300 |
| **0.25** (faf8890) | 2.8% | 4.5% | 0 | 320 |

The first guess, 0.35, passed a test of the mean, and the worst edit did not. The test now checks
each edit. This is a likelihood and no bound: an edit that tips a plane near the root moves all that
lies under it, and so does one that takes the default region size past a power of two.

On more scenes that was not enough. The grids now nest, and the share is 0.1
([baking-on-the-farm.md](baking-on-the-farm.md#what-an-edit-must-not-move)).

## When a plane cuts too many boxes

Clipping copies a straddling item to both sides, and copies compound. If every axis would cut more
than some share of the sample (`kMostStraddling`), items go whole to the side of their centre, and
ties go by lot. That is also what ends a million coincident triangles. Copies of each of 40,000
slivers in a cube of side 100, in 16 KB regions, at d93b976:

| Share | Slivers up to 5 long | 20 | 100 | Kitchen, bytes a triangle |
|---|---|---|---|---|
| 0.05 | 1.17 | 1.00 | 1.00 | 36.25 |
| **0.1** (b28166b) | 1.46 | 1.27 | 1.00 | 36.34 |
| 0.2 (8c6c6e7) | 1.59 | 1.90 | 1.00 | 36.34 |
| 0.3 | 1.59 | 3.24 | 1.00 | 36.34 |

From 0.2 to 0.1, region visits did not change in the kitchen or the harbor. At 0.05 the rule starts
to change the kitchen's cut, and it is meant for scenes that are nothing like the kitchen.

## A region's boxes in the map

Region visits a ray, at 320 x 180 and 8 bounces. The harbor is 200 MB.

| 16 boxes from | Kitchen | Waterfront | Market |
|---|---|---|---|
| the top of the region's BVH (faf8890) | 3.27 | 1.95 | 1.75 |
| the same, leaves taken apart and split again (3edf73b) | 1.82 | 1.98 | 1.73 |
| **64 such boxes, merged cheapest first** (3bea9cf) | 1.73 | 1.82 | 1.66 |

The wrong guess was that 16 boxes are too few: 64 of the first kind saved only 4% in the kitchen.
The fault was the leaves. One leaf of eight triangles holds a floor and a wall, and its box is the
whole room. Choosing the boxes takes about 1% of a bake.

## Prototypes

[instances.md](instances.md) says which prototypes are cut. The first rule put a cut prototype's instances in the map, and so
left any prototype with many instances whole, on every worker.

A region whose whole prototypes weigh more than 16 regions is split further, but only while 32 of its
instances would need under half of them. That rule is reasoned, and not tuned on a farm.

## Size

With BVH, normals and UVs: 36.3 bytes a triangle in the kitchen, 37.0 on a textured terrain, and
41.7 in a 200 MB harbor with its instances. Triangles that share no vertex take 94.5 with UVs, and a
scene of separate quads takes 69; no welding helps those.

Only triangles with two equal corners are dropped, since no ray passes their edge test. One with
three corners in a line may be what closes a T-junction, so it stays.

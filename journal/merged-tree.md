# One merged tree over the hot regions

**Topic:** Finding hits. **Question:** Must a ray that stays at home pay for the map? **Answer:** No: hot regions are copied into one tree in spare memory. **Key number:** 1.45 to 2.14 times as fast in one process, and 1.16 on a short draft

**Decision.** Each worker, and `ferry render`, copies the regions that its rays keep visiting into one tree in spare memory.
The tree has two levels: an expansion of each region, made once, and a small top that is built again when the set changes.
Regions are chosen by rent or buy. No blob and no pixel changes. **Date:** 2027-01-05. **Status:** replaced.

**Since this was written,** the copy has gone, and the top leads into the regions where they lie ([one-tree.md](one-tree.md)). 7447359e has the last of it.

## The problem

Finding hits took two thirds of a path's time, and tuning the caster had stopped paying ([huge-pages.md](huge-pages.md)).
This profile is of 1b1c61a, on a Zen 5 EPYC, at 8 bounces, with a harbor of 2 GB.

| Percent | Kitchen | Waterfront | Market | Street | `instances` |
|---|---|---|---|---|---|
| Map and itinerary | 27 | 27 | 27 | 23 | 35 |
| Regions' nodes, starting rays | 18 | 22 | 18 | 18 | 27 |
| Triangles | 22 | 20 | 21 | 16 | 28 |
| Entering instances, cut-outs | 0 | 10 | 2 | 3 | 7 |
| Shading | 13 | 6 | 7 | 6 | 1 |
| Sampling and hitting lights | 10 | 6 | 14 | 26 | 0 |
| Textures | 4 | 5 | 8 | 6 | 0 |
| Sampler, film and waves | 5 | 2 | 2 | 2 | 1 |

The itinerary exists so that a ray can stop and go on elsewhere, and a blob is laid out to be small. A ray that stays on one
machine pays for both and needs neither. Recorded rays showed how much there was to gain. Cut-outs were opaque here.

| Million rays/s/core | Kitchen | Waterfront | Market | `instances` |
|---|---|---|---|---|
| Ferry | 3.6 | 1.6 | 1.5 | 0.25 |
| Embree 3, robust, one ray at a time | 5.3 | 1.7 | 1.1 | 0.20 |
| Embree 3, best tree, not robust | 6.1 | 1.8 | 1.2 | 0.25 |
| A prototype of the merged tree | 7.0 | 3.2 | 3.5 | 0.63 |

## The flat prototype

It built one new tree over every leaf of every region, with float planes, and leaves that hold their corners. It split leaves
that were mostly empty, and kept one whole copy of each clipped triangle. It was throwaway code and was not committed.
The speeds are of whole frames, without the build.

| Speed | Kitchen | Waterfront | Market | Street | Aerial | `instances` | Extra memory |
|---|---|---|---|---|---|---|---|
| All regions | 1.49 | 1.59 | 1.51 | 1.45 | 1.55 | 2.3 | 137% |
| Byte planes, and leaves that point into blobs | 1.19 | 1.31 | 1.18 | 1.25 | | 1.96 | 34% |
| The hottest 30% of regions | | 1.50 | 1.48 | 1.41 | 1.10 | | 45% |
| The hottest 10% | | 1.33 | 1.26 | 1.42 | 0.92 | | 17% |

Its build took 10 CPU seconds for 20 M triangles. A worker's frame lasts 10 to 16 s and its replicas change all through the first,
so it could never have paid for one such build, let alone many.

Compiler options were tried at the same time, and gave little. AVX-512 gave 0.87 to 0.99, and 1.05 with the tree. PGO with LTO gave
0.95 to 1.07, and clang 0.93 to 1.02. A fused multiply-add in the slab test gave 1.02 to 1.06, with a margin that was not proved.

## Two levels

An `Expansion` copies a region's tree node for node, which needs no search for splits. The top then opens each region's largest
nodes and leaves into a number of branches, and builds a new tree over those. With one branch a region this is a plain two-level
tree, and with all of them it is the flat tree. These runs merged every region first (b5636e1). They ran once each on a loaded
machine, so trust the speeds to about 8%.

| Branches a region | Kitchen | Waterfront | Market | Aerial | `slivers` | `uneven` | The harbor's top, CPU s |
|---|---|---|---|---|---|---|---|
| 1 | 0.90 | 1.36 | 1.14 | 1.22 | 2.40 | 2.12 | 0.01 |
| 16 | 1.21 | 1.44 | 1.27 | 1.18 | 2.34 | 2.23 | 0.13 |
| 128 | 1.39 | 1.43 | 1.37 | 1.32 | 2.30 | 2.16 | 1.0 |
| All: the flat tree | 1.28 | 1.66 | 1.52 | 1.31 | 2.29 | 2.19 | 9.0 |

So the branches go where the rays are: one for every 400 recent visits, which makes 40,000 to 80,000 in all and takes about a tenth of a
second. That tree is as good as the flat one. A ray opens 8.0 nodes and 2.0 leaves in the kitchen, where the prototype opened 8.3 and 2.2. In
`market` it opens 18.8 and 2.6, against 18.0 and 2.8.

- **Splitting leaves** was kept: the kitchen's casts are 1.72 times as fast with it and 1.31 without. The parts are tighter boxes that
  lead to the same leaf, so they take no memory.
- **One whole copy of each clipped triangle** was dropped. It gained the prototype 8% in the kitchen, but took `slivers` from 2.71 to 1.28
  and `uneven` from 2.48 to 1.81. Clipped boxes are spatial splits, and long triangles need them.
- **Unmerged regions** are whole subtrees of the map, walked as they lie. Putting their boxes in the top would have made every rebuild as
  large as the scene. A ray that enters such a box before its hit goes on to `RayCaster`, which skips the merged regions.
- **The tree keeps no region in memory.** A hit's id and a cut-out need the region, and if it has gone the ray starts again in `RayCaster`.
  So a worker can drop a replica at any moment, and nothing has to be rebuilt.

## What to merge, and when

**Wrong guess: that the copying is the cost.** Expanding the harbor's 789 MB takes 2.9 s, and three quarters of that is the system handing
out fresh huge pages, at 2 ms a megabyte on these virtual machines. Small pages cost 0.5 ms, but casts were then slower (1.47 against 1.59 in the
kitchen, 1.13 against 1.43 in `market`). So the arena keeps freed blocks for reuse, and gives memory back only all at once.

At 3.6 ns a byte, and 0.15 µs saved a visit, a visit pays for 40 bytes. **Second wrong guess: that visits are worth the same throughout.** A ray gains
only if every region on its way is merged. With 3% of `market`'s rays left over, `RayCaster` still took 9% of the time, because those rays are long, come in small
batches and find the caches cold. So the price falls as the merged share rises, to 500 bytes a visit. These are three frames of 780,000 paths
from cold on one thread, with the build counted (`bench/merge_gain.cpp`).

| Speed, and the rays that the tree answered alone | Waterfront | Aerial |
|---|---|---|
| 100 bytes a visit (43960f7) | 0.96 (34%), 1.19 (84%), 1.19 (85%) | 0.91 (2%), 0.94 (44%), 1.11 (73%) |
| **50 to 500** (0ad4643 has 40 to 500) | 1.00 (56%), 1.33 (96%), 1.32 (96%) | 0.91 (3%), 0.93 (60%), 1.26 (91%) |
| The same, leaving the tree out at 35% unfinished, not 60% | 1.01 (48%), 1.31 (94%), 1.32 (94%) | 0.90 (3%), 0.85 (47%), 1.26 (82%) |

If the tree leaves over 60% of 4,096 rays unfinished, the caster goes without it for the next 100,000.
**A frame that ends just as the tree is paid for still loses up to a tenth,** as `aerial` does here. That is the worst case of any rent-or-buy rule.

The tree borrows from the pool of regions, and takes at most half of what is free. Regions and replicas come first: the pool drops the whole
tree before it evicts one region. When the arena is full, a region displaces those that are four times colder. A top has at most one branch for every
1.5 KB of its regions. Without that limit a small arena could not hold the next top, and built and threw one away again and again.

Replicas are chosen by visits, and a ray in the tree visits no region. Following one ray in 127 through the map cost 0.7% and missed the parts of cut
prototypes. The caster now counts the leaves that the ray in its first slot tests.

## The caster

These are ratios of the time in casts alone. Two equal runs differed by up to 8% in the kitchen, and by more in `market`, where the speed seems to depend on
which huge pages a run gets. Only the first three were kept (43960f7), and the others were not committed.

| Against the code before it | Kitchen | Market |
|---|---|---|
| 64 rays in flight, not 32 | 1.04 to 1.10 | 1.02 |
| A node's order looked up by the ray's octant, not sorted | 1.05 to 1.15 | 1.06 |
| Waves of 1,024 paths, not 256, so that the rays left over come in larger batches | 1.05 | 1.04 |
| Crossing a node and pushing its children in two passes | 1.04 to 1.10 | 1.01 |
| Children ordered by their near corners, or their far ones | 0.95 to 1.03 | 0.81 to 1.02 |
| Shadow rays take the far children first | 1.06 | 0.77 |
| Fetching a hit's triangle as soon as its ray ends | 0.99 | 0.97 |

Two more were timed as whole frames, by programs that took turns on one core, and those agree to about 2%. A slab test with fused multiply-adds,
with a margin that is proved, gave 1.00 (44dcf7c) and was removed. Prefetching the map's nodes, with own boxes tested in a pass before planes, gave 1.02
on the harbor, 1.00 in the kitchen and 0.97 on `cheap`, and was kept.

## Results

`ferry render` from cold at 3cffb60, against 1b1c61a, on all 32 cores of a machine that ran nothing else. The two ran alternately, three times.
Times are CPU time of the whole process, with loading and merging counted. The kitchen is 1280 x 720, its draft 640 x 360, and the rest 960 x 540.

| | Kitchen | Its draft | `cheap` | `textures` | `instances` | `uneven` | `slivers` |
|---|---|---|---|---|---|---|---|
| Samples | 64 | 4 | 128 | 64 | 16 | 16 | 16 |
| 1b1c61a, median µs a path | 6.5 | 6.7 | 2.10 | 5.5 | 45.8 | 37.7 | 110 |
| Speed, the median pair | 1.52 | 1.16 | 1.45 | 1.55 | 1.72 | 1.89 | 2.14 |
| Speed, the worst pair | 1.39 | 1.06 | **1.33** | **1.37** | 1.59 | 1.77 | 1.96 |
| Rays that the tree answered alone | 100% | 69% | 99% | 98% | 94% | 89% | 92% |

The aim for the awkward scenes was 1.4. Every median meets it, and the worst pairs of `cheap` and `textures` miss it.
[beside-cycles.md](beside-cycles.md) has the kitchen beside Cycles.

The same comparison was repeated at e288e14 with `bench/awkward_speed.sh`. By then the merged caster no longer copied each hit through a temporary, which had
stalled for 2.5% of `cheap`'s time. Every pair of the awkward scenes now meets the aim, though that change is smaller than the spread between pairs.

| | Kitchen | `cheap` | `textures` | `instances` | `uneven` | `slivers` |
|---|---|---|---|---|---|---|
| Speed, the median pair | 1.49 | 1.48 | 1.49 | 1.70 | 1.76 | 2.17 |
| Speed, the worst pair | 1.37 | 1.43 | 1.48 | 1.63 | 1.62 | 2.13 |

**On a farm, the aim of a third less CPU time a path was missed.** These are frames at the `wide` size, one or two of each. The first two rows are core-seconds of
tracing alone. Other changes went in between 1b1c61a and da028ff, so the last two rows show best what the tree itself does.

| | Waterfront, cold | Waterfront, warm | Street | Aerial, a new view | Market |
|---|---|---|---|---|---|
| Tracing at 1b1c61a | 3,636 | 3,546 | 3,265 | 3,595 | 7,702 |
| Tracing at da028ff | | 2,605 | 2,101 | 3,057 | 8,465 |
| Rays that the tree answered alone | 76% | 88% | 92% | 51% | 42% |
| All CPU time at 1b1c61a, µs a path | 12.5 | 10.9 | 10.9 | 11.7 | 30.7 |
| At da028ff with the tree switched off | 11.5 | 10.0 | | | 32.2 |
| At da028ff | 11.3 | 8.5 | 8.4 | 10.6 | 34.8 |

A warm frame takes 22% less than it did, and the tree alone saves 15%. The first version, with 100 bytes a visit and 32 rays in flight, left its tracing at 3,065
(e3fb972). With 100 workers of four threads, which share one tree, the warm frame takes 6.9 µs a path and 94% of its rays stay in the tree.

**In `market` the tree costs 8%,** in one run each way. At three hops a path it answers too few rays to pay for its build and for the caches that it takes from the blobs.
Small farms did not show this, and led to the limit of 60% unfinished. On four local farms of four workers, with replicas held to 3%, the tree gained even at two hops
a path. It also saved hops, since a shadow ray that any merged region blocks need not leave. Those farms ran once, all at the same time, so trust them to about 10%.

| µs a path, first and second frame | Market | Aerial |
|---|---|---|
| No tree | 19.9, 20.0 | 9.6, 8.6 |
| Left out above 15% unfinished | 19.4, 16.3 | 9.4, 7.4 |
| Left out above 40% | 22.2, 17.7 | 8.1, 7.5 |
| Never left out | 19.3, 16.1 | 9.0, 7.0 |

## What remains

With the tree, `market` spends 51% of its time in it, 9% in `RayCaster`, 7% on the sky's samples and 8% on textures. Inside the tree, a third goes to
crossing nodes, a fifth to waiting for prefetches to be accepted, and a seventh each to triangles and to reading the final hit's id.

- Light sampling, textures, starting paths and the film were profiled and left alone. None of their functions takes over 4.5% in the kitchen, `market`, `waterfront` or `cheap`.
- Rays that come from another worker use `RayCaster` alone, so a shot with many hops gains nothing. Leaving the tree out wherever rays hop much was tried, and slowed cold frames ([market.md](market.md)).
- A resident region that is not merged could be searched in place, without leaving the tree. That would remove the loss in short frames and the need to leave the tree out. It was not built.

# Regions and the map

**Topic:** Finding hits. **Question:** How finely does the map describe a region? **Answer:** With 16 tight boxes. **Key number:** 2.5 MB for 6,400 regions

**Decision.** The map describes each region with 16 tight boxes.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** a ray in hot regions now walks a top and not the map ([one-tree.md](one-tree.md)).

Every region that a ray enters may be on another machine, so the map must name few, and cheaply.

## What was settled before any code

A city of 15.2 M triangles on 400 machines, seen from the waterfront. Hops a path, with neighbouring
regions on one machine and then scattered:

| Regions | k-d cells | 1 tight box | 16 boxes | 128 boxes | 1,024 boxes |
|---|---|---|---|---|---|
| 400 | 6.25 | 1.81 | 1.26 | 1.07 | 1.05 |
| 6,400 | 6.25, 26.3 | 1.47, 4.09 | 1.07, 1.79 | 1.05, 1.70 | 1.04, 1.68 |

So: about 16 regions a machine, neighbours together, and 16 boxes a region, which was 2.5 MB against
20 MB for 128. Triangles are clipped into both sides; dealing them whole by their centres took 5.34 hops
in place of 1.81. The hottest 5% of regions had 79% of the visits, which is why there are replicas.
[partition.md](partition.md) has how the boxes are chosen.

## What it costs on one machine

The kitchen, 1.44 M triangles, 8 bounces. Speeds are ratios of CPU time between programs that shared
one core of a busy EPYC, the median of six pairs; sharing its caches makes misses count for more.

| Region size | Regions | Index | Visits a ray | Speed |
|---|---|---|---|---|
| one region | 1 | 4 KB | 1 | 1 |
| 4 MB | 17 | 10 KB | 1.66 | 0.94 |
| **256 KB, the default here** | 321 | 140 KB | 1.73 | 0.82 |
| 64 KB | 1,370 | 583 KB | 1.68 | 0.75 |

The images are the same bit for bit. With the first working code the default ran at about 0.66.

## Making it cheaper

The itinerary took 26% of the time and, under callgrind, 61% of the mispredicted branches. A ray opened
8.7 nodes of the map, and only 5 of the regions' own trees.

| Change | Speed | |
|---|---|---|
| Pending steps unsorted and scanned with vectors, in place of an insertion sort | 1.03 | kept (6864a4a) |
| Nodes that hold the ray's origin skip the queue | 1.03 more | kept (6864a4a) |
| Prefetch the children that a ray will come back to | 1.05 | kept (00c1868) |
| Split a region's large leaves further | 1.15; 1.01 once the map's boxes were tight | dropped |
| Draw a vertex's random numbers early; prefetch UVs and materials too | 1.00; 1.01 | dropped |
| Link-time optimisation | 0.96 | dropped |
| Huge pages for the heap | 0.95 | dropped |
| `-O2`, or `-mtune=znver3`, for the five hottest files | 0.99, 1.00 | dropped |
| clang for those files | 1.05 | not taken: gcc is the default |

The first was a wrong guess. It halved the whole program's simulated mispredictions, and we expected
15%. But each step then waited on a chain of vector operations, and the kernel is bound by latency, not
by instructions. What was left was to trace [many rays at once](many-rays-at-once.md).

After all this (bbd2ac4) `./run bench` gave 146,500 paths/s/core beside Cycles' 194,100, on a busy
machine. That ratio, 0.75, is above the target's 0.70; the figure itself is under 150,000.

Starting Russian roulette a bounce earlier would cast 12% fewer rays in the kitchen, and so raise the
paths a second. For equal rays, the inverse of the variance was 1.05, 0.95, 0.90 and 1.13 times as
much in the kitchen, the Cornell box, and the harbor's market and waterfront. That buys no better
picture, so roulette stayed where it was. [kernel-speed.md](kernel-speed.md) looked again.

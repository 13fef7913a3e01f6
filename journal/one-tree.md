# One tree over the regions where they lie

**Topic:** Finding hits. **Question:** Can one caster serve every ray, with no copy of the regions? **Answer:** Yes: a small top over the regions where they lie. An absent region is a leaf. **Key number:** No spare memory is needed; warm frames in one large process take 0.9 to 1.2 times as long

**Decision.** One caster takes every ray, new or forwarded, through one tree: a top or the map, and under that the regions' own nodes and packed leaves.
A region that is not in memory is a leaf. It replaces the merged copy and the itinerary. **Date:** 2027-01-08. **Status:** in use.

**Since this was written,** the top is [fitted to the rays](fitted-top.md), and camera rays go in [beams](beams.md).

## The problem

There were two casters. The fast one needed a [copy](merged-tree.md) of 51 to 61 bytes a triangle, which took 11 of the 13 ms that a megabyte of replica cost.
So a worker that was short of memory had none, one with room bought few replicas, and a forwarded ray never used it. The slow caster was 40 to 55% of what a tight farm spent beyond one process.

## The design

- **A link is a node or a leaf, and the number of a tree.** A table of the caster's says where each tree lies, and which loop takes the step. So popping a link does not branch,
  and a kind of leaf that a scene lacks is an empty loop.
- **The top holds no pointer.** A region that comes is reached through the map at once. If one of the top's has gone, a ray that needs it starts that space again on the map.
  Both count as detours, and 60 detours pay for a node of the next top. That price is the merged tree's, and was not measured again.
- **A ray searches all that is in memory,** and then leaves for the nearest absent site, with the distance to the second. The receiver searches that site, and a hit before that distance is final.
  Otherwise it walks the map from the ray's origin: a site with any box before the cursor is done. That needs no hulls, but its cost grows with the sites behind the ray.
- **Inside an instance the same cursor is an errand.** The first prototype had only the world's cursor, and made 2.8 hops in the forest for 1.6, because every worker needed the lists of instances.
  A ray now carries up to four errands from any regions, and comes back for the rest of a list by a bound on (distance, place).

## Figures

All times are from a Zen 5 EPYC with a load of 50 to 120 on 32 cores. Programs took turns on one core, on the same scattered tiles of a 1920 x 1080 frame at 32 samples, with every
region in memory, and their sums were equal. Trust a ratio to about 2%. "Warm" is the last third of 2.5 million paths. The harbor is 1 GB, and the forest `--scale 0.03`.

| Time of a98f8824 over 7447359e's | Kitchen | Waterfront | Market | Hall | Forest |
|---|---|---|---|---|---|
| Warm | 1.10 | 1.13 | 1.14 | 1.19 | 0.94 |
| From cold | 1.07 | 1.03 | 1.11 | 1.10 | 0.87 |

**One process with ample memory is slower, and the aim of a few percent was missed.** That also counts the packing of regions. In `market` half of the loss was in the caster, and half in decoding surfaces.
The last row below came after these figures.

| Each by itself: the time saved | Waterfront | Market | Hall | |
|---|---|---|---|---|
| The hottest leaves, and hot whole prototypes, unpacked in the top | 3 to 4% | | 1 to 2% | 3f35d858 |
| A branch for every 80 visits, not 400 | 0 to 1% | | 1% | 200 was kept (db942133) |
| No id for a final hit unless its region emits | 4 to 6% | | 3% | 90219581 |
| The caster compiled for AVX-512 | 1% | 2% | | a98f8824; not tried on Intel |
| Prefetching all of a cluster's attributes, and decoding a surface once | 1 to 3% | 2 to 3% | 3% | kept |
| The top in huge pages | 1 to 2% | | 1 to 2% | dropped; 3f35d858 has the allocator |
| Crossing a node and pushing its children in two passes, or in a pipeline | 0 | -2 to -1% | | not committed |
| Waves of 1,024 paths, not 512; fetching eight nodes later, not four | 0 | | 0 | not committed |
| Prefetching a hit's attributes as its ray ends | -1% | -1% | -3% | not committed |

**The wrong guess** was that decoding leaves is the loss, so that unpacking the hot ones would win it all back. Half of the waterfront's leaf tests are now of unpacked leaves, for a quarter of the loss.

Short of memory it is faster. Two threads at 160 x 90 x 4, one run each: the waterfront under `--memory 150MB` took 1.3 CPU seconds for 1.9, and the forest under 300 MB 6.2 for 21. Packing has its share in that.

**On tight workers the aim of 1.4 times one process was missed too.** These are eight workers with half the geometry's size to spare (`bench/instances.py`, 480 x 270, third frames, 90219581).
That rule gives the packed forest's workers 167 MB for 262, while its lists of instances and its index are as large as before. Wall times were 2 to 2.8 times one process's, and mean little at that load.

| | Hops a path, before | Now | CPU over one process, now |
|---|---|---|---|
| Forest, no replicas | 7.09 | 6.85 | 2.75 |
| Forest | 2.18 | 2.52 | 1.75 |
| Hall | 1.46 | 1.41 | 1.78 |

A hop still costs about 3 µs, all told. No rule for routing changed the forest's hops by much (second frames, against 2.59): eight errands 2.51; counting a visit only for the next site 2.49;
always searching its own instance first 2.64; and three times the weight for lists, as replicas, 2.41 with a tenth more bytes a hop. None was kept.

## The roofline

A ray of the waterfront opens 18 nodes of the top and 4 of regions, tests 3.9 leaves and enters 1.3 instances. On the shared core those took about 37, 57, 230 and 190 ticks of the time-stamp counter each, cut-outs included, and 2,400 in all.
The vector arithmetic alone is an estimated 450. The largest single stalls are the first prefetch of a record, and the end of a node's chain of shuffles.

**Packets of camera rays were not built.** Sharing the top among a pixel's samples would spare some 12 nodes a path, all of them in the first-level cache: an estimated 2% of a frame.
Sharing the regions' nodes and the decoding too might reach 6%.

## Tight workers on a quiet machine

An AMD EPYC of 32 cores that ran nothing else took two builds by turns, three times each. Each run had a new farm, and timed one process afresh before each frame:

    bench/instances.py --workers 8 --resolution 480x270 --spp 16 --frames 3 --hall
    bench/instances.py --workers 8 --resolution 480x270 --spp 16 --frames 3 --scale 0.03 --view wide

The hall is 227 MB on workers of 98 MB, and the forest 440 MB on workers of 167 MB. The figure is the farm's wall time over one process's, which is the CPU time of its tracing over its eight threads.
All 36 images equalled one process's.

| | 102263c7 | 63457013 |
|---|---|---|
| Hall, first frame | 2.28, 2.24, 2.22 | **2.57**, 2.17, **2.57** |
| Second | 2.07, 1.85, 2.02 | 2.13, 1.95, 1.92 |
| Third | 1.82, 2.07, 1.79 | 2.23, 2.10, 2.09 |
| The later two: seconds; hops a path | 3.4 to 4.8; 1.44 to 1.52 | 3.4 to 4.2; 1.46 to 1.53 |
| Forest, first frame | 1.60, 1.70, 1.70 | 1.68, **2.01**, 1.86 |
| Second | 1.62, 1.75, 1.61 | 1.63, 1.66, 1.64 |
| Third | 1.57, 1.56, 1.61 | 1.52, 1.60, 1.67 |
| The later two: seconds; hops a path | 6.1 to 7.4; 2.49 to 2.58 | 5.3 to 6.1; 2.54 to 2.60 |

**Every frame misses the aim of 1.4.** One process takes 7% less time in the hall and 13% less in the forest, by the medians. But the later frames still spend 3.8 to 5.4 µs of CPU time beyond it for each hop, where they spent 3.9 to 6.2.
The seconds are worked out from the ratios.

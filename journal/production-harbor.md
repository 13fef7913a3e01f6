# The production harbor

**Topic:** Measurements. **Question:** How do workers of 48 MB make a groom or a grid of gigabytes? **Answer:** As series of small parts, of which only those that move name the frame. **Key number:** 100 M hairs and 10^10 voxels

**Decision.** `--production` adds series of small parts to the harbor's own: a patch of one groom, a block of one grid, a tile of woods. Each is a pure function of its name, and only those
that move have the frame in their names.
**Date:** 2027-01-08. **Status:** in use.

**The problem.** Motion, curves, skin, volumes and nests had each been timed alone, on a subject that fits one machine. Nothing showed them together at a studio's size, where one groom
has 2.3 GB and one grid 23 GB. A worker must make any piece of those in 48 MB, with nothing from its neighbours.

## How each thing is divided

| | A part is | How it needs no neighbour |
|---|---|---|
| Fur | 10,000 hairs of one mouse | Hairs are numbered along a Hilbert curve over each limb, so a run of numbers is a compact patch. A clump is a cell of a lattice, and is found from the root alone. |
| Skin | One mouse | It is modelled twice, as the shutter opens and closes, and the second model is the first one's later key. |
| Volumes | 128 voxels each way | A vapour is a union of balls that noise disturbs. An octree that culls the balls lists the blocks, and then a block's bricks. The voxel's size comes from a count in a coarse grid. |
| Woods | 48 m of island, with 28,000 plants | More plants make a wider island. A tree is 44 boughs of 60 twigs of 140 leaves. |

A part is sized to be about one region of 4 MB, since a farm places 100,000 regions at most and the studio's city has a third of that already.

Workers get runs of the regions, by their bytes of geometry, and textures follow their regions. With the extras at the end of the list, the city's 1.5 TB would lie on under half of the disks.
So each series is spread evenly through the list.

A task's recipe has the part's series and number, and the frame only if the part moves. The farm's receipts then skip the rest, with no new mechanism.

## What the first pictures showed

- A cloud of optical depth 40 and anisotropy 0.85, lit from behind the camera, was a flat grey shape. Light from the side and an anisotropy of 0.6 show its billows. Its paths had 46 rays, and still do.
- Ears of 10 mm with a mean free path of 8 mm came out white, since a walk that short absorbs nothing. They are pink at 4 mm.
- A closed canopy in the evening sun was black. `grove` now stands in a glade, at noon.
- Sixty twigs that all sprang from a bough's middle looked like an umbrella. Each now forks from the nearest twig inside it.
- A small harbor's few hairs must still hide the skin, so a mouse's hairs always have the same total width.

## The rooflines

A final of `wide-production` has 531 M paths for 400 cores. So 60 s allow 45 µs a path and 150 s allow 113, if no core ever waits. A working frame in 12 s allows 145.

No scene of that size fitted the disk, so these are of two of under 5 GB, made with other amounts. One had the wide hero's 2.3 M hairs and 40% of the voxels, for `fur` and `cloud`. The other had all 250 mice, with 36% of the hairs,
16% of the voxels and 6% of the plants. Their cities had 100 and 200 MB. Each figure is one run of `ferry render` on two threads, without loading, on a 2.6 GHz EPYC with a load of over 100. So the true size costs more, and a quiet core less.

| | Rays a path | µs a path | Allowed | A final, if 400 cores lost nothing | Where the time goes |
|---|---|---|---|---|---|
| `regatta` | 9.6 | 22 | 45 | 30 s | Curves, and then nodes and triangles |
| `tavern` | 10.7 | 25 | 45 | 33 s | The same. Its smoke took over half before [macrocells](macrocells.md), and takes a twentieth. |
| `fur` | 22.5 | 85 | 113 | 113 s | Trees of curves 55%, and exact hits 5% |
| `cloud` | 45.8 | 35 | 113 | 47 s | Tracking 30%, nodes and its instance 30%, and shading |
| `grove` | 6.4 | 23 | 113 | 31 s | Entering and leaving instances 45%, nodes and triangles 32% |

With no stall, a ray would take about [0.6 µs in fur](curves.md) and [0.15 in a cloud](volumes.md). That is 14 and 7 µs a path, so both are at a fifth or a sixth of the hardware's limit.

## On a small farm

Eight workers of one thread, at 480 x 270, against one process that ran beside them. Each pair is a view's first frame, and then another seed. All had equal bits. The aim is 1.5 times the CPU time.

| | The thing; a worker's cap | CPU over one process | Hops a path |
|---|---|---|---|
| `fur`, 8 samples | A groom of 340 MB; 320 MB | 1.16, 0.88 | 1.1, 0.5 |
| `grove`, 8 samples | The same farm | 1.15, 1.09 | 0.5, 0.03 |
| `cloud`, 12 samples | A grid of 600 MB; 400 MB | 1.76, 1.58 | 2.1, 1.5 |
| The same, on a later build | | 1.89, 1.67 | 2.5, 1.7 |
| That build, at 320 x 180 x 64 | | **1.54, 1.60** | 2.0, 1.8 |

**The cloud misses.** Under this load a ratio is uncertain by a tenth or more, as the 0.88 shows. In the first runs, 6.5% of the time went to a search of the map at each collision, to learn whether the next ray would hop at once. A worker
now remembers that for the turn, and it takes 0.5%, but the ratios do not show the gain. The rest is spread out. Moving rays takes 13%, with 160 bytes a hop since each carries the grid's pose. Keeping hits takes about 6%, because a drifting
instance has another pose for each path.

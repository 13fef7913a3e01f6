# The production harbor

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

- A cloud of optical depth 40 and anisotropy 0.85, lit from behind the camera, was a flat grey shape. Light from the side and an anisotropy of 0.6 show its billows. Its paths are as long: 46 rays at the first, and 46 now.
- Ears of 10 mm with a mean free path of 8 mm came out white, since a walk that short absorbs nothing. They are pink at 4 mm.
- A closed canopy in the evening sun was black. `grove` now stands in a glade, at noon.
- Sixty twigs that all sprang from a bough's middle looked like an umbrella. Each now forks from the nearest twig inside it.
- A small harbor's few hairs must still hide the skin, so a mouse's hairs always have the same total width.

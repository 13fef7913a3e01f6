# Macrocells

**Topic:** Importing and baking. **Question:** Must a ray pay for each brick that it crosses? **Answer:** No: it leaps under a majorant that 512 bricks share, and rays wait for memory together. **Key number:** A smoky room 1.8 times as fast, and a cloud 1.6

**Decision.** Up to 8 x 8 x 8 bricks share a majorant and a key, which they are given before the scene is cut. A ray leaps under that majorant, and walks only the bricks that it lands in.
Sixteen rays are tracked at once. **Date:** 2027-01-08. **Status:** in use.

**The problem.** Each brick had its own random numbers, so a ray paid for every brick that it crossed. That suits a cloud whose mean free path is a brick. The [production harbor](production-harbor.md)'s
tavern has a haze of optical depth 0.3 that is a hundred bricks across, and over half of the frame went to finding that nothing happened in them. In its cloud of 1.6 GB, every read was a miss of the cache.

## The design

The bits must not depend on the cuts, so a region cannot work out a majorant from the bricks that it happens to have. An importer gives a grid as meshes of whole macrocells, and `PlacedMesh` stamps each brick
with its macrocell's greatest value and a hash of its contents. Cuts may then fall anywhere. Each region has a leaf for its own share of the macrocell, and replays the same leaps. A landing in a brick that it lacks is a null collision.

One dense voxel would make plain delta tracking crawl through the whole macrocell. So from a landing the ray goes to the end of that brick under the brick's own majorant, and leaps again from there. The rate of
a thinned Poisson process may depend on its past, so this is exact. A thin volume takes under one leap, and the worst case is one for each brick.

Thought through, and not built:

| Option | Why not |
|---|---|
| Drawing eight bricks' first numbers in SIMD lanes | A ray would still visit every leaf. |
| Grouping bricks by their majorant's power of two, with no stamp | A cube has several groups, with about three times the null collisions. Two fields with equal coefficients would share their numbers, and so not add. |
| One Poisson process over distance and density, so that any majorant gives the same bits | It needs a band for each power of two, and again a name for each field. |

## Figures

The harbor's volumes with 700 M voxels, in regions of 4 MB, at 320 x 180 x 8 on two threads. The three builds ran side by side on a 2.6 GHz EPYC with a load of 60 to 90. These are µs of CPU time a path, without loading.

| | `cloud` | `tavern` |
|---|---|---|
| A number for each brick | 76 | 31.1 |
| Macrocells (7fbdfc6b) | 64 | 19.7 |
| And rays that wait together, with each brick's range as a shortcut (856cce80) | **47** | **17.1** |

The last two give equal bits. After the first, 45% of the cloud's time was tracking, and two thirds of that was two loads: the brick's record, and then its voxels. A search now pauses before each, with a prefetch.

**The wrong guess** was that the cloud, too, would gain most from fewer leaves. Its mean free path is two bricks, so it never crossed many.

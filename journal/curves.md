# Curves and hair

**Topic:** Importing and baking. **Question:** How are hairs stored and hit? **Answer:** As straight segments with a hit in closed form, under boxes that turn and move with them. **Key number:** 352 bytes a moving hair; equal noise in 0.34 to 0.39 of Cycles' time

**Decision.** A curve is baked into straight segments, which have an exact hit and a tree of their own. Its nodes turn to follow the hairs, and move with them.
**Date:** 2027-01-08. **Status:** in use. The caster now [walks the tree itself](curves-in-the-rounds.md), one box at a time.

**The problem.** Curves were tubes of triangles: 1.3 to 4 KB a hair before it moved, shaded as felt. A hero has up to 9 million hairs, and a frame 100 million.

The figures are for the groom of `bench/subjects/parts/fur.py`: 500,000 hairs of six points, which become 2.76 million segments. A segment is ten times as long as
the hairs are apart. The machine was a 2.6 GHz EPYC with a load of 40 to 80 on its 32 threads, so trust the counts and ratios more than the seconds.

## The hit

The choice was made by argument, and only the last was built.

| Option | Why not |
|---|---|
| Cubic spans, by iteration | Its bytes do not grow with a hair's curl. But a span needs a box or a test that is ten times as fat as the hair. |
| Cones that are mitred at the joints | They leave a crack where the radius changes, and reach far beyond the radius at a sharp corner. |
| Capsules | Their round ends add to a curve's length, and glass would refract inside each joint. |
| Cones with square ends, and a wedge of a sphere at each joint. A point inside a neighbour does not count. | It needs both neighbours, so a hair that is cut costs two more points. |

A triangle's hit survives any box because the box test is monotone. That cannot hold for a box that is turned. So the hit is found in doubles, about the segment's
own start, and the tree is searched in floats, about its own centre, with a slack of 2^-18 of its radius. The ray is first moved up to the tree in doubles, so that a
far camera widens nothing. `CurveSegments.NoTreeAndNoCutChangesAHit` aims rays at the tightest places, from 2^-10 to 2^20 sizes away.

**Leaving a fibre.** The plan was for a ray to carry the id of the hair that it leaves. One bit does as well: such a ray ignores the inside of tubes. It costs at most two
bytes of a hop where an id costs eight, needs no window of neighbouring segments, and lets a curl shade itself.

## The tree

Each node has eight children, axes along its segments' mean direction, and 8-bit boxes at both ends of an interval of time, in 192 bytes. A leaf is up to eight
4-byte references to shared points, and is 95% full. All eight are screened at once by their distance from the ray.

| Regions of | Regions | Bytes a still hair | Trees, nodes and leaves for each ray |
|---|---|---|---|
| 256 KB, which was the default for this size | 925 | 345 | 1.7, 15.0, 13.4 |
| 4 MB | | 212 | 1.2, 15.5, 12.0 |
| 64 MB | | 187 | 1.0, 17.6, 11.9 |

Small regions nearly doubled the bytes, since most segments straddled a border. So the default size is now at least a 64th of a scene's curves.

A copy gains nothing in one process, since these trees do not clip. So a cell that is mostly curves is now divided by their centres, and the two sides overlap.

| Share of boxes that a plane may cut | A tenth, as for triangles | 3% | **None** |
|---|---|---|---|
| Regions of 256 KB: bytes a still hair; CPU s | 347; 5.6 | 309; 4.9 | 278; 4.6 |
| Regions of 2 MB | 233; 4.7 | 223; 4.9 | **207; 4.1** |

With two keys a hair went from 434 bytes to **352**. With three it takes 498, so a curlier or faster groom passes 500 there. One radius for all keys would save
about a tenth, and was not built.

Two segments a ray reach the exact test, and one of those is the fibre that it leaves. The search waits on memory and on its own chains of arithmetic. Since the
boxes about a ray's start must all be opened anyway, several are taken at once. The time is that of the search and the exact test, over that of some shading that did not change.

| Boxes at once | 1 (as in 35f4328b) | 2 | **4** | 8 |
|---|---|---|---|---|
| Alone | 15.2 | 11.8 | 11.0 | 12.6 |
| With the leaves' points prefetched | 14.1 | 11.9 | **11.1** | 11.0 |

| Change | The whole render's gain, alone |
|---|---|
| Hairs in the order of space, where they were in that of their hashes | 1.26 |
| Prefetching the next nodes, and a node's leaves | 1.07 to 1.29 in two runs; 1.33 with the above |
| Waves of 32 or 128 paths, or each shadow ray cast beside its path | None. Not committed. |

**Several rays at once.** A search now goes in three stages, each of which prefetches for the next, and eight rays take turns. Few of a caster's 64 rays reach a tree in the same round, so they wait there until 24 have, or half of those under way.
These are µs a path of the [production harbor](production-harbor.md)'s `fur`, with 1.3 M hairs on the hero. The runs were side by side, and gave equal bits.

| Rays that take turns; that gather | 1; 1 | 8; 1 | 4; 24 | **8; 24** | 12; 32 |
|---|---|---|---|---|---|
| | 62.0 | 59.6 | 55.1 | **55.5** | 54.8 |

Gathering also took `cloud` from 34.3 to 32.0. The guess had been a gain of 1.3, and that fewer boxes at once would then be better. One, two and three boxes took 1.13, 1.05 and 1.04 times as long as four.
Half of a leaf's time is still in the loads of its points, although they are prefetched.

## Shadow rays

Most of a fibre's shadow rays point where it sends next to no light. Those whose throughput times BSDF is under a limit now play roulette.

| Limit | None | **0.01** | 0.04 | 0.16 |
|---|---|---|---|---|
| Brown: rays a path; added variance | 7.0 | 4.2; 0.8% | 3.9; 8% | 3.9; 59% |
| Pale | 17.2 | 12.1; 0.02% | 10.7; 0.3% | 9.9; 2% |

## Beside Cycles

These are `brown_fur` and `pale_fur` of `bench/equal_noise.py`, moving, at 160 x 160 x 12, on two threads. Cycles 4.5 was timed from its first sample to its last in two
runs, one of them beside Ferry's four. The variances are from four seeds. Cycles draws flat hairs, and its round ones took 1.7 times as long. The means agree within 1.1%.

| | Ferry, µs a path | Cycles | Ferry's variance over Cycles': relative; absolute | Time for equal noise |
|---|---|---|---|---|
| Brown | 10.4 to 13.1 | 31.6, 35.8 | 1.15; 1.35 | **0.39**; 0.46 |
| Pale | 30.6 to 33.3 | 99, 101 | 1.06; 1.56 | **0.34**; 0.50 |

**The roofline.** A ray opens 15 nodes of about 110 instructions and 12 leaves of about 150, and makes two exact tests of about 400. With shading that is some 6,000
instructions, or 0.6 µs at four a cycle. It takes 3 µs here, with both threads of every core busy. It touches about 200 cache lines, two thirds of them for the points of
its leaves. Eight-bit copies of those in each leaf would cut that to 80, for 12 bytes a segment, which three keys cannot afford.

**On a farm** of five workers of 128 MB, the pale groom of 168 MB took 1.05 times one process's CPU, with 0.08 hops a ray.

**Nine million** shorter hairs with two keys, in one prim of 1.5 GB, baked in 266 CPU seconds to 338 bytes each. Under a `--memory` of 4 GB, the larger of the two processes
peaked at 3.5 GB. USD holds a prim whole, so a groom that must bake in less has to be several prims.

### Fur that was 40% too bright

In a room exported from Blender, a ball of 60,000 hairs with melanin 0.3 and redness 0.8 was about 40% brighter than in Cycles. **The two had different pigments.** Ferry's defaults are d'Eon's,
as in MaterialX: eumelanin absorbs (0.419, 0.697, 1.37) and pheomelanin (0.187, 0.4, 1.05). Cycles' absorb (0.506, 0.841, 1.653) and (0.343, 0.733, 1.924), which at that redness is
1.6 to 1.7 times as much. The bench gives Ferry those. The manual's shot for Blender's fur did not, and now does.

These are the means of 60 x 57 pixels round the ball, with some of the room, in a frame of 240 x 135 at 256 samples. The room had plain colours, and no motion, smoke, garden or window glass.
Each row keeps the changes of that renderer's rows above it. A second seed moved Cycles' last row by under 0.2%.

| | Red, green, blue |
|---|---|
| Cycles 4.5, at 8 bounces | 0.2494, 0.1343, 0.0555 |
| Without its default clamp of 10 | 0.2552, 0.1369, 0.0559 |
| At 64 bounces, since it counts those in hair | 0.2601, 0.1372, 0.0560 |
| Without its default Filter Glossy | 0.2692, 0.1414, 0.0572 |
| With round hairs | **0.2690, 0.1414, 0.0573** |
| Ferry, with its own pigments | 0.3168, 0.1788, 0.0827 |
| With Cycles' | 0.2691, 0.1416, 0.0575 |
| At 65 bounces, which are Cycles' 64, and another seed | **0.2707, 0.1416, 0.0572** |

So a gap of 27, 33 and 49% became one of 0.6% at most. The room's skin differs for [another reason](subsurface.md#paler-than-in-cycles).

The glass had to go because its shadows were off in Blender. With that slab in the window Cycles' unclamped red *rises* from 0.255 to 0.437, probably since light arrives both by shadow rays and
by refracted ones. In Ferry, as a thin pane, it takes 0.269 to 0.251.

## Wrong guesses

- Cycles on one thread took 4 to 8 times the CPU that it took on two, and more CPU than wall time. The cause was not found, and those runs are not counted.
- Hair was up to 29% off Mitsuba's. The cause was the reference, whose `linearcurve` does not seem to give its hair the fibre's direction. Its `bsplinecurve` agrees.
- The tips were then still 10% too bright, since a curve's last segment took its chord for its last tangent. The tangent now goes on turning. Every band is within the noise of 3%.

# Curves and hair

**Decision.** A curve is baked into straight segments, which have an exact hit and a tree of their own. Its nodes turn to follow the hairs, and move with them.
**Date:** 2027-01-08. **Status:** in use.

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

Two segments a ray reach the exact test, and one of those is the fibre that it leaves. The search waits on memory and on its own chains of arithmetic. Since the
boxes about a ray's start must all be opened anyway, several are taken at once. The time is that of the search and the exact test, over that of some shading that did not change.

| Boxes at once | 1 (as in 35f4328b) | 2 | **4** | 8 |
|---|---|---|---|---|
| Alone | 15.2 | 11.8 | 11.0 | 12.6 |
| With the leaves' points prefetched | 14.1 | 11.9 | **11.1** | 11.0 |

## Wrong guesses

- Hair was up to 29% off Mitsuba's. The cause was the reference, whose `linearcurve` does not seem to give its hair the fibre's direction. Its `bsplinecurve` agrees.
- The tips were then still 10% too bright, since a curve's last segment took its chord for its last tangent. The tangent now goes on turning. Every band is within the noise of 3%.

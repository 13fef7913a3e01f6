# A sliver is kept only where it is

**Topic:** Finding hits. **Question:** Must a tree keep all of a long thin triangle's box? **Answer:** No: its hits are defined to lie in 32 small boxes along it, and a region keeps only those. **Key number:** 2.5 to 3.0 times as fast among wires, in 11% fewer bytes

**Decision.** The exact hit has a fourth step for slivers, which keeps a hit within the sliver's *pieces*. Where a cut goes through a sliver's box, a region keeps only the pieces on its side.
**Date:** 2027-01-10. **Status:** in use.

## The problem

`slivers` of `bench/awkward.py` has 100,000 wires at any angle. A ray tested 342 leaves there, and Ferry had 0.35 of Embree's speed. A hit's distance is [clamped into the triangle's own box](exact-hits.md), so it could
lie anywhere in that box, and every region that the box reached had to have the wire.

## Options

| Option | Why not |
|---|---|
| Cut each wire into eight triangles at import | It gave 2.5, but took the scene from 106 to 134 MB. Ids and pixels change, and neighbours must be cut alike or a mesh cracks. |
| Deal a sliver's pieces to regions as items of their own | No rule that sees one triangle can tell a wire from the side of a thin tube, whose neighbours already share its box. Tubes would take several times the bytes. |
| Tighten the boxes, and leave the hit as it is | A ray in a sliver's plane has a distance of 0/0, or near it. Its hit would then depend on the cuts. |
| Let such a ray miss | It would leak through closed meshes. |
| **Keep the hit within fixed pieces, and tighten the boxes to those** | |

The first two were not built here. The figure of the first is from cutting the source.

## The design

A sliver has under a 32nd of the area of three faces of its box. Its pieces are the bounds of 32 slices across its longest axis, grown by 2^-11 of its length. They depend on the three corners alone.
Step 4 moves a hit's distance to the nearest place where the ray is in a piece, and drops the hit if there is none. A box test is monotone, so any tree that holds the pieces finds the same hit.

Step 4 costs microseconds, and nearly never changes anything: doubles find the hit to 2^-14 of the length, unless the triangle as the ray sees it has under 2^-34 of its length times its distance in area.
So the caster takes the step only then, or if step 3 has clamped the distance. The tests' brute force takes it for every hit, which checks that shortcut.
The first test of wires passed with step 4 left out, since a ray that is aimed in floats is never near enough to the plane. It now has rays on a grid, which lie exactly in it, and fails without the step.

The partition is unchanged, and still deals whole boxes. Only the region's builder tightens a piece, or drops it. So nothing is ever copied more than before, and a bake on disk still cuts as one in memory does.
Scenes that were baked earlier keep whole boxes, which hold the pieces, so they give the same pixels and gain nothing.

## Figures

| | Before | After |
|---|---|---|
| The scene | 106 MB | 94 MB |
| A path's speed: a busy Zen 4; a quiet Zen 3, two runs | 1 | 3.0; 2.54, 2.62 |
| A ray's speed over Embree's | 0.35, on an Intel machine | 1.07 |

The sums were equal in all fifteen scenes of [cheaper-paths](cheaper-paths.md). The test for doubt adds about 20 instructions to each eight candidates.

To tighten the top's branches too gained nothing: 1.04 and 0.97. It was one line, and was not committed.

## What is left

Only a cut tightens a sliver. A scene in which over a tenth of the boxes straddle every plane is [not clipped at all](partition.md#when-a-plane-cuts-too-many-boxes), and gains nothing. Nor does a whole prototype, or a triangle that moves.
Splitting each piece in four within its region would give an estimated 1.8 more here, for 45% more bytes.

# A bounce could step through a sharp fold of a closed mesh

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Seen from inside, two of 75 closed meshes with rough displacement from UDIM tiles each had one lit pixel, under a sky of radiance 1,000,000.

**Found by.** An independent tester of the importers and the picture.

**Cause.** It is not a crack. In one of the two, none of 24 million camera rays got out, while 4 of a million paths of three bounces did, and the same 4 did when
its colours had no tiles. A ray starts a few steps of a float above its surface (`clearance_at`), and within a few steps of a fold that is sharper than a right angle, that
point is beyond the other face. A plain wedge of four triangles shows it. That this is what the displaced meshes met is inferred, and was not traced.

**Fix.** A ray that turns back takes no step along the normal. It starts on the ray that came, at the same height, and it is a *fine* ray, whose origin is not rounded
(`find_starts` in `render/shade/surface.cpp`). That stretch is known to be empty, so no margin is needed, and the start is no further from the surface than it was. The edge test had to become
[exact](vast-floor-moves-its-hits.md) too, or a ray from there could slip between the two faces. Wedges of 1 to 120 degrees are now black inside, level, turned or instanced.
At first this was done only near an edge, which left [surfaces that cross](bounce-steps-through-a-crossing.md).

**What failed first.** Two earlier fixes kept the step and the rounding, and each made a worse error than it mended. Both act only on a hit that is within a margin of
an edge of its triangle. A step here is 2^-22 of the hit's largest coordinate.

- **Inward** moves the point within the triangle's plane, until it is the margin away from each edge.
- **Back** moves it by the margin along the ray that found it, since that stretch is known to be empty.

The first rows give the mean light inside a closed white wedge at (100, 100, 0), under a sky of 1, in a view 0.0002 wide of its edge. Each has two figures: along the wedge's
middle, and nearly along one face. The wall is that of a closed box, sunk through a floor whose tiles meet 0.0001 inside it. The last rows give the share of pixels that are
over 5% wrong when a lamp, a floor of 4 x 4 quads and a small box on it are that far from the origin on each axis. All should be zero.

| | As it is | Inward, 16 steps | Inward, 64 | Back, 4 | Back, 16 | Back, 64 |
|---|---|---|---|---|---|---|
| A fold of 120 degrees | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| 60 | 0.09, 0.06 | 0, 0 | 0, 0 | 0, 0.03 | 0, 0 | 0, 0 |
| 30 | 0.11, 0.11 | 0, 0 | 0, 0 | 0.04, 0.11 | 0, 0.06 | 0, 0 |
| 11 | 0.11, 0.15 | 0, 0 | 0, 0 | 0.04, 0.11 | 0, 0.08 | 0, 0.04 |
| 3 | 0.11, 0.11 | 0.11, 0.11 | 0, 0 | 0.11, 0.11 | 0.04, 0.11 | 0, 0.11 |
| 1 | 0.11, 0.11 | 0.11, 0.11 | 0, 0 | 0.11, 0.11 | 0.11, 0.11 | 0.04, 0.08 |
| The foot of the wall | 0 | **0.24** | **0.24** | 0 | 0 | 0 |
| Wrong pixels at 1,000 | 0.01% | 0.03% | 0.1% | 0.02% | 0.04% | 0.3% |
| Wrong pixels at 10,000 | 0.18% | 1.2% | **49%** | 0.29% | **8.6%** | **65%** |

With 16 steps inward, or 64 back, the test passes. But a move inward goes through whatever stands on the triangle, so it lets light into a room that is tight today. A move back
made no new leak, but a margin that is wide enough to help shifts the shading along every edge, flat ones too, because a triangle does not know its neighbours. One that is too narrow to
show leaves most of the leak.

**Test.** `system.sharp_folds.SharpFolds`, whose two tests of wedges were seen to fail without the fix.

**Cost.** Such a ray takes 13 more bytes on the wire, which already had room for them. With the fixes of the edge test, of cut-outs and of thin things' textures,
the kitchen took 4% more CPU time to render and a harbor 1% more, in three pairs of runs side by side. The kernel probe has changed.

**Attempts to break it.** An independent tester lit 150 random closed meshes from outside, rough, smooth or instanced, up to 4,000,000 from the origin. 120 leaked before the fix, and none after it.
The first form of the fix, which acted only near edges, drew dark lines at a shadow's terminator. The last does not.

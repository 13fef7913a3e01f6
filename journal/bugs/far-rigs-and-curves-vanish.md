# In a map's coordinates, a skinned mesh and a curve vanished

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** At (500,000, 4,000,000), a skinned quad of 20 cm whose skeleton put it there covered none of the frame, and nor did a wire 2 cm wide whose
points were there. Subdivided and displaced surfaces were misshapen. Nothing was said.

**Found by.** An independent tester of the importers and the picture.

**Cause.** Skinning, sweeping, subdivision and displacement made new points as floats about the shape's own zero, where a step was 25 cm.

**Fix.** Points that are far from their own zero are first moved to an origin in their midst, which rounds none of them, and the origin joins the transform
(`import/recenter.h` for pbrt, `geometry/origins.py` for USD). USD's library skins in floats, so it is given the bind transform and the joints about such origins too.
Far means over four times the shape's size, and over a limit from 1,024 to 16,384 that grows with that size. There is one origin for a shape, so a single prim
with curves or cages in two far places is no finer than its own floats.

**Test.** `system.usd_far_points.FarPoints`, each of whose 13 cases was seen to fail without the fix, and `import.PbrtGeometry.WhatIsMadeFromPointsOnAMapKeepsItsDetail`.

**Cost.** A scene with such a shape may get a new id. Others keep theirs.

**Attempts to break it.** An independent tester put two kinds of curve, a subdivided quad and a skin at two far places, with a ball near zero. Each looked as it does at zero.

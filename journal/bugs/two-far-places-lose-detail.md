# Of two detailed places that are very far apart, one loses its detail

**Status:** open. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** With one ball of radius 1 at zero and another at (500,000, 4,000,000), the far one is rounded to steps of a quarter, and loses over a third of its triangles.
A ball of radius 0.1 that is 4,000,000 out on all three axes vanishes. Nothing is said.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** All of a scene's positions are floats about one origin, and so is the start of every ray. A ray therefore leaves a surface from a few steps above it
(`clearance_at`), which at 4,000,000 is about one unit.

**Fix.** [Moving the origin](stray-spoils-far-scene.md) mends a scene with one such place. It can also move this bug: a close view of ten triangles at zero, with 16,000 fine ones far away, was right before
that change, and now has 7.5% of its pixels wrong. Three ways were tried for two places, and each failed.

The scene for them has a ball at zero, and a second ball on a floor at (D / 8, D, 0), with y up. That one is lit by a sun and seen from 6 units away, at 256 x 256 and 16 samples.
The figures are the share of pixels that differ by over 0.05 from the same renderer's picture of the same view at zero. Lit surfaces are about 0.4.

| D | 4,000 | 40,000 | 400,000 | 4,000,000 |
|---|---|---|---|---|
| Ferry | 0.0% | 0.1% | 1.6% | 10.2% |
| Ferry, as an instance | 0.0% | 0.1% | 1.0% | 7.9% |
| Ferry, as an instance, with the camera between two floats | 0.0% | 0.2% | 1.4% | 11.6% |
| Mitsuba 3.9.1 (`scalar_rgb`), as a mesh | 3.3% | 16.4% | 21.7% | 27.9% |
| Mitsuba, as an instance | 3.3% | 16.4% | 17.0% | 17.0% |

Mitsuba in single precision has the same fault, sooner, and renders without complaint too. It was not tried in double precision.

*1. Baking a far mesh as a prototype with one instance.* This was measured by writing the scene so. Every triangle is kept, and a ball with no floor is right if the camera is on
a float. But the rays still start on the coarse grid, so with the floor most of the error stays. It would make this bug's test pass, and leave the picture wrong.

*2. Refusing a frame whose camera sees the rounding.* This was built, as an `UnfitRay` from a camera ray's hit, with three rules. Each is narrower than the last.
A refuses where a step along the surface's normal is over two pixels. B also asks that the triangle be only a few steps long. C also asks that its vertex normals be over 25° from its own.

| At D = 4,000,000 | Wrong pixels | A | B | C |
|---|---|---|---|---|
| The ball on its floor | 10.2% | refused | refused | refused |
| A ball with no vertex normals | 21.6% | refused | refused | **missed** |
| The ball on its floor, as an instance | 7.9% | refused | **missed** | **missed** |
| The ball that vanishes | 7.4% | **missed** | **missed** | **missed** |
| A plane of two triangles | none | **refused** | rendered | rendered |
| A plane of half-unit squares, or an octahedron, whose corners floats hold exactly | none | **refused** | **refused** | rendered |
| That plane with tilted vertex normals | none | **refused** | **refused** | **refused** |

So each rule refuses a right picture and passes a wrong one. No rule that reads only today's baked scene can be exact. The scene with the ball that vanishes bakes to the very id of
the scene without it, so the same blobs and shot give a picture that is wrong for one source and right for the other. A refusal while baking knows the rounding, but not the shots to come, and would
refuse a fine prop far in the background.

*3. Putting the origin at the camera.* This was measured by moving the scene, and leaves no wrong pixel. But the other place is then spoiled in the same measure, and a shot may move the camera there with
no new bake. Files that differ only in their cameras would also cease to share their blobs. It is the remedy that [importing.md](../../docs/importing.md) gives to do by hand.

*Left to try.* A fix is possible, but is not small, and has not been tried. It needs both an origin for each region or far mesh, and rays that start from doubles or from such an origin. The map, the boxes of instances and the
lights would have to follow. That changes the stored regions and every ray on the wire, and the [exact hit](../exact-hits.md) must still not depend on where regions are cut.
A lesser step is to store where the bake rounded and by how much, so that a refusal could know of what vanished. That would not see the rays' own rounding.

**Test.** `system.bake.FarPlaces.test_two_balls_that_are_far_apart_keep_their_triangles`, which is marked as expected to fail. It only counts triangles, so a fix must also compare pictures as above.

**Cost.** None yet.

**Attempts to break it.** None yet.

# Of two detailed places that are very far apart, one loses its detail

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** With one ball of radius 1 at zero and another at (500,000, 4,000,000), the far one is rounded to steps of a quarter, and loses over a third of its triangles.
A ball of radius 0.1 that is 4,000,000 out on all three axes vanishes. Nothing is said.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** All of a scene's positions are floats about one origin, and so is the start of every ray. A ray therefore leaves a surface from a few steps above it
(`clearance_at`), which at 4,000,000 is about one unit.

**Fix.** Such a scene is now baked as a [wide one](../wide-scenes.md). Its far meshes and lights are kept about anchors, and its rays carry what rounding added to their origins. That also mends a place that is far
within its prototype, and one near zero when [the origin has moved](stray-spoils-far-scene.md) to another.

These are the shares of wrong pixels for a ball on a floor at (D / 8, D, 0), with another ball at zero, at 128 x 128. They are measured as in the next table.

| Lit by | Before, at 4e6 | After, at 4e3, 4e4, 4e5, 4e6 and 4e9 | After, at 4e11 |
|---|---|---|---|
| A sun | 7.3% | 0.0% | 0.7% |
| A sun, as an instance | 6.3% | 0.0% | 0.7% |
| A point light | 18.9% | 0.0% | 1.1% |
| A point light, in fog | 17.5% | 0.0% | 0.4% |
| A sphere, a disk or a square | 13.8% to 22.8% | 0.0% | 0.2% to 1.7% |
| A baked ball that glows | 14.3% | 0.9% to 1.4%, which is noise | 2.4% |

**What failed first.** Three cheaper ways were tried before that.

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
no new bake. Files that differ only in their cameras would also cease to share their blobs. 

**Test.** `system.wide_scenes.Pictures` compares each far picture with the same at zero, and each of its tests was seen to fail without the fix. `system.wide_scenes.OnAFarm` has two readers bake the id that `ferry bake` gives.
`system.random_scenes` now also makes wide scenes, whose bits no region size, memory, thread, replica, merged tree or compiler may change. The kernel probe renders one.

**Cost.** Other scenes keep their ids and pixels, and their speed within the noise of a busy machine. A ray takes 12 bytes more in memory, and an instance 16 more while it is baked. The probe has changed, and a push's summaries are `FerrySv4`.

A wide scene has a new id, which earlier versions refuse to read. Its geometry is read once more in a bake, and each far place takes a prototype's share of `--memory`. Its rays take 13 bytes more on the wire, an instance
12 more, and a row of the light table 12 more. The kitchen took a quarter longer to render when all of it was far.

**Attempts to break it.** An independent tester found that [one minute mesh made a prototype of every other](one-speck-anchors-every-mesh.md), and that
[a farm refused a city that it had held](wide-city-does-not-divide.md). Eight sample scenes kept their ids, and thirteen small ones with layers,
linking, glass, fog and cut-outs looked as they do at zero, except for which of two surfaces in one place is seen. After those mends, three random cities, each edited twice, got one id from a bake, a push and three readers, and
the bits of `ferry render` from a farm that lost a worker.

# A far light with no detailed geometry near it was lost

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A small pbrt mesh light at (500,000, 4,000,000, 30) was black to a camera beside it, unless some geometry was there too.

**Found by.** An independent tester of [the fix for PLY files of doubles](ply-doubles-rounded.md), on the real programs.

**Cause.** Such a light belongs to the shot, and only geometry decided whether a scene is [wide](../wide-scenes.md). So the light's corners and the camera were rounded to steps of a quarter, and the triangles collapsed.

**Fix.** A bake cannot know the shots to come, so the frame decides (`render/shade/light_grid.cpp`). If the scene is not wide, but floats would spoil an area light's triangles or the view of a camera beside it, the frame takes
a grid of its own. Its lights are then anchored and its rays are fine, as in a wide scene.

**Test.** `system.wide_scenes.Pictures`: `test_a_light_with_no_geometry_near_it` and `test_a_small_light_over_a_floor_that_floats_hold`.

**Cost.** Such a frame has other pixels, and the costs of a wide scene's rays. No scene's id changes, and no other frame's pixels.

**Attempts to break it.** An independent tester rendered eight frames that are wide only by their lights, each with baked emitters, glass and 119 regions: the camera at zero or beside the light, a vast floor, a large far emitter,
fog, a light of a millionth of a unit, and one at 4e9. On three real workers each had the bits of `ferry render`, with its AOVs, and nothing crashed. The four seen from zero had the mean that they had before the fix.

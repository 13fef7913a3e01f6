# Lamps in Blender's USD in centimetres were 10,000 times too dim

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** Beside the sun and the sky, they vanished.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** It is Blender's fault. Exports from 4.5 in metres and in centimetres differ by a scale of 100 at the root, and have the same `intensity`.
With `normalize`, USD divides that by the area in the stage's units.

**Fix.** In a stage from Blender 4.4 or later, a normalized lamp is divided by the square of `metersPerUnit`. The still life's two exports then have
the same mean to four digits.

**Test.** `test_blenders_lamps_are_as_bright_in_centimetres_as_in_metres` of `system.usd_shots.Lights`, which was seen to fail without the fix.

**Cost.** If a later Blender mends this, the correction will need a last version.

**Attempts to break it.** An independent review exported 23 small scenes from Blender 4.5 in metres and in centimetres, with suns, points, spots, area
lights, instanced lamps, a sky, depth of field and clipping. Wherever they rendered, the two pictures' means agreed to 1%.

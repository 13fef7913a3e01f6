# Slopes of a normal map that faced away from the camera were turned round

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `operator/bumps-turned-round`.

**How it showed.** A slope that faced away from the sun was 0.00 from 38 degrees up, and 0.92 from 35.

**Found by.** The independent review of 50a9a74 that covered the operator's tools.

**Cause.** Such a slope's normal was turned half way round, to stand for the slopes that would have hidden it.

**Fix.** Diffuse reflection keeps the bump's own normal, from whichever side it is seen.

**Test.** `test_direct_light.ShadingNormals.test_a_bump_is_as_bright_from_every_side`, which was seen to fail without the fix. The test of
very steep bumps now holds them to Lambert's law, and not to pbrt's rule, which also turns them.

**Cost.** Very steep bumps that are lit from behind the camera are darker than in pbrt.

**Attempts to break it.** An independent review reran the script, which holds. The older test of steep bumps has another reference, the same
tolerance and one more light.

# A stage's ray depths were dropped

**Status:** fixed. **Kind:** wrong picture. **Reproductions:** `department/stage_ray_depth_is_dropped`.

**How it showed.** With `arnold:GI_transmission_depth = 16`, five glass cubes showed 0.13 of the sky, and should show 0.95. Samples, clamps and seeds were dropped too, and so was an integrator that RenderMan was given as a prim.

**Found by.** A lighting department's trial.

**Cause.** They were listed as harmless measures of effort, so every stage had Ferry's 8 bounces.

**Fix.** `shot/effort.py` [maps them into the shot](../stage-effort.md), for five renderers.

**Test.** `system.usd_effort.Depths` and `system.usd_effort.Sampling`.

**Attempts to break it.** An independent tester tried about thirty settings of six renderers, with zeros, negative numbers, text and time samples. A shape's own deeper limit was dropped under the settings' lower one, which is [now fixed](controls-judged-by-part-of-the-stage.md). Samples and depths on a product are not read. They [now are](products-effort-is-dropped.md).

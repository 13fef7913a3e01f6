# A stage's ray depths were dropped

**Status:** fixed. **Kind:** wrong picture. **Reproductions:** `department/stage_ray_depth_is_dropped`.

**How it showed.** With `arnold:GI_transmission_depth = 16`, five glass cubes showed 0.13 of the sky, and should show 0.95. Samples, clamps and seeds were dropped too, and so was an integrator that RenderMan was given as a prim.

**Found by.** A lighting department's trial.

**Cause.** They were listed as harmless measures of effort, so every stage had Ferry's 8 bounces.

**Fix.** `shot/effort.py` [maps them into the shot](../stage-effort.md), for five renderers.

**Test.** `system.usd_effort.Depths` and `system.usd_effort.Sampling`.

**Attempts to break it.** None yet by anyone but its author.

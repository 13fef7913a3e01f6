# A spot that grows within the shutter keeps its first power

**Status:** open. **Kind:** wrong answer. **Reproductions:** `render/growing_spot_keeps_its_first_power`.

**How it showed.** A `SphereLight` with a cone and an animated radius gives 0.37 of the light of its stills. With no cone it gives 1.00.

**Found by.** An independent reviewer of d44ac740 who covered the renderer.

**Cause.** From reading the code: `_sphere` turns the first key's area into an intensity, and `LightPose::in_world` keeps that under any stretch.

**Fix.** None has been tried.

**Test.** `system.usd_changing_sizes.Lights.test_a_spot_gains_power_as_it_grows`, which is marked as expected to fail.

# The glint of a glow that was hidden from diffuse rays went to the diffuse layers

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** Under a glowing panel with `"visible_in_diffuse": false`, a plastic floor had 0.117 in `CDO` and nothing in `CGO`, which is the wrong way round. The beauty was right.

**Cause.** Light sampling took the diffuse lobe out of the light, but not out of the share by which the light is divided.

**Fix.** That share is zero for such a light.

**Test.** `test_the_glint_of_a_glow_that_diffuse_rays_cannot_see_is_not_diffuse` in `test_light_paths.py`, which failed before the fix.

**Cost.** None.

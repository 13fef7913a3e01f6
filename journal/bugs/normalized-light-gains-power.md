# A normalized light that changes size within the shutter gains or loses power

**Status:** open. **Kind:** wrong answer. **Reproductions:** `render/normalized_light_gains_power`.

**How it showed.** A rectangle or sphere whose scale goes from 1.25 to 2.75 gives 2.65 times the light of its stills, and 2.56 times with `"shutter": 0`. A mesh light that swells gives 1.91 times.

**Found by.** An independent reviewer of d44ac740 who covered the renderer.

**Cause.** From reading the code: `place_lights` places the light by its first key, and `_area_light` divides by that area. `own_stretch` holds only the size attributes still, and not the transform. For a mesh light, `_area_of` takes the frame's area for all keys.

**Fix.** None has been tried.

**Test.** `system.usd_changing_sizes.Lights.test_a_normalized_light_has_one_power_as_it_grows`, which is marked as expected to fail.

# A rectangle that widens within the shutter also widens its cone

**Status:** open. **Kind:** wrong answer. **Reproductions:** `render/widening_light_widens_its_cone`.

**How it showed.** It gives 1.57 times the light of its stills, and 6% of that falls outside its cone. An uneven scale that changes also bends barn doors.

**Found by.** An independent reviewer of d44ac740 who covered the renderer.

**Cause.** From reading the code: `LightPose::at_rest` takes directions through the inverse of the stretch, and the beam is judged at rest.

**Fix.** None has been tried.

**Test.** `system.usd_changing_sizes.Lights.test_a_rectangle_keeps_its_cone_as_it_widens`, which is marked as expected to fail.

# A light that grows from nothing stays dark

**Status:** open. **Kind:** wrong answer. **Reproductions:** `render/light_that_grows_from_nothing`.

**How it showed.** With a radius of 0 on the frame, it gives none of the light of its stills. With a scale of 0 it gives 0.77.

**Found by.** An independent reviewer of d44ac740 who covered the renderer.

**Cause.** From reading the code: `own_stretch` states sizes as ratios to the frame's, and `place` drops a light with no area. `steadied` freezes the size of a light that changes thirtyfold.

**Fix.** None has been tried.

**Test.** `system.usd_changing_sizes.Lights.test_a_light_may_grow_from_nothing`, which is marked as expected to fail.

# Fog with no `height` flickers with the scene's bounds

**Status:** open. **Kind:** wrong answer. **Reproductions:** `user/fog_flickers_with_the_bounds`.

**How it showed.** A speck that rises 30 units, far out of view, leaves the next frame with 40% of the light. Stating `height` avoids it.

**Found by.** An independent reviewer of d44ac740 who did a lighter's work from start to finish.

**Cause.** From reading the code: the fog's top is the scene's highest point (`fills_scene`), and each frame is a scene of its own.

**Fix.** None has been tried.

**Test.** `system.usd_shots_in_motion.FromFrameToFrame.test_what_rises_out_of_view_does_not_change_the_fog`, which is marked as expected to fail.

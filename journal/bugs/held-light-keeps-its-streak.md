# A light that a shot holds still keeps its streak

**Status:** open. **Kind:** wrong answer. **Reproductions:** `user/held_light_keeps_its_streak`.

**How it showed.** A flying lamp that a shot gives a `center` by name is 28 pixels wide, where a still one has 7. Stating `shutter` does not help.

**Found by.** An independent reviewer of d44ac740 who did a lighter's work from start to finish.

**Cause.** From reading the code: `change_by_name` replaces the light's place and keeps its `motion`.

**Fix.** None has been tried.

**Test.** `system.usd_shots_in_motion.WithinTheShutter.test_a_light_that_a_shot_holds_has_no_streak`, which is marked as expected to fail.

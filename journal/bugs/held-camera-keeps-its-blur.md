# A camera that a shot holds still keeps the blur of the stage's move

**Status:** open. **Kind:** wrong answer. **Reproductions:** `user/held_camera_keeps_its_blur`.

**How it showed.** A shot gives `position` and `look_at` on a stage whose camera moves with an open shutter. The still set is smeared by 6.5 of 64 pixels and has motion vectors, with no warning. Stating `shutter` in the shot avoids it.

**Found by.** An independent reviewer of d44ac740 who did a lighter's work from start to finish.

**Cause.** From reading the code: `parse_shot` calls `forget_motion` only if the file has `shutter`.

**Fix.** None has been tried.

**Test.** `system.usd_shots_in_motion.WithinTheShutter.test_a_camera_that_a_shot_holds_has_no_blur`, which is marked as expected to fail.

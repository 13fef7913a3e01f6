# A light with keys stands still within the shutter

**Status:** open. **Kind:** wrong answer. **Reproductions:** `user/keyed_light_is_not_blurred`.

**How it showed.** A lamp that rides with a keyed camera, on the same keys, is 27 pixels wide. With the same move in the stage it has 6.

**Found by.** An independent reviewer of d44ac740 who did a lighter's work from start to finish.

**Cause.** From reading the code: `follow_keys` is for the camera alone.

**Fix.** None has been tried.

**Test.** `system.usd_shots_in_motion.WithinTheShutter.test_a_light_with_the_cameras_keys_is_sharp`, which is marked as expected to fail.

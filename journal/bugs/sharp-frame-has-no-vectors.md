# A sharp frame of a stage with no shutter has no motion vectors

**Status:** open. **Kind:** wrong answer. **Reproductions:** `user/sharp_frame_has_no_vectors`.

**How it showed.** The manual's recipe, `motion` with `"shutter": 0`, gives only zeros and no warning. Blender exports no shutter.

**Found by.** An independent reviewer of d44ac740 who did a lighter's work from start to finish.

**Cause.** From reading the code: the translator's `shutter` (`shot/camera.py`) opens the shutter only for a shot that asks for a longer one. Nothing checks that `motion` has a shutter to measure over.

**Fix.** None has been tried.

**Test.** `system.usd_shots_in_motion.WithinTheShutter.test_a_sharp_frame_of_a_stage_with_no_shutter_has_vectors`, which is marked as expected to fail.

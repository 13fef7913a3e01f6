# `"shutter": 0` misses the frame's time if the camera's shutter leaves that out

**Status:** open. **Kind:** wrong answer. **Reproductions:** `render/sharp_frame_misses_its_time`.

**How it showed.** With a shutter from 0.25 to 0.75, the sharp frame is a quarter of a frame late.

**Found by.** An independent reviewer of d44ac740 who covered the renderer.

**Cause.** From reading the code: `shorten_shutter` clamps the frame's time into the baked shutter, and the source is read again only for a longer one.

**Fix.** None has been tried.

**Test.** `system.usd_shots_in_motion.WithinTheShutter.test_a_sharp_frame_is_at_its_own_time_though_the_shutter_leaves_that_out`, which is marked as expected to fail.

# A shot's `shutter` did nothing if only a grid of velocities moved

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** In a stage with no time samples, smoke with a field `vel` was fully blurred under `"shutter": 0`.

**Found by.** An independent tester.

**Cause.** Such a field did not mark the stage as animated, as a mesh's `velocities` do.

**Fix.** It does now.

**Test.** `system.usd_volumes.Motion.test_a_shot_closes_the_shutter_when_only_velocities_move`, which was seen to fail without the fix.

**Cost.** A sequence reads such a stage again for each frame.

**Attempts to break it.** None.

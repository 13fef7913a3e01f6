# A frame whose lights had faded out got the default lights

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A spot went from 10 to 0 over three frames, and the last frame was the brightest. So it was if a light's visibility was animated.

**Found by.** An independent tester of the importers and the renderer, on the real program.

**Cause.** A spot or a point of no intensity was left out, and a hidden light was never met, so the stage seemed to have no light.

**Fix.** Dark lights stay in the shot. A light under a visibility that changes with time counts as the stage's lighting while it is hidden too.

**Test.** `test_a_light_that_fades_or_is_switched_off_leaves_the_frame_dark` of `system.clear_lights.Stages`, which was seen to fail without the fix.

**Cost.** A stage whose only light is always dark now renders black. A light within a hidden payload that is never loaded is still not counted.

**Attempts to break it.** An independent tester darkened six kinds of light in four ways each, in fog, and every frame was black unless a sun was added.

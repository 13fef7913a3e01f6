# The film cut a contribution of over 1e15 if its source was under 1e9

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A floor that glowed at 9e8, seen out through seven faces of dense glass, should give a ray 4e15. The film cut that to 1.1e15, with no error. And a lamp
of 1e18 in a sealed box failed a frame to which it gave no light.

**Found by.** An independent reviewer, in an attempt to break [another fix](film-cuts-baked-emitters.md).

**Cause.** [The check](film-cuts-baked-emitters.md) made an exception for dim sources, so as not to lose a frame to one firefly. It needed the source, and so was made before a shadow ray was cast.

**Fix.** The exception is gone, and light is judged when it arrives (`admit`). Fireflies cannot make that a risk. The mean of the contributions is the
picture, so a frame of 2e9 samples whose mean is 1 has less than two chances in a million of one so large, even if all its light comes that way. A `clamp` acts first.

**Test.** `test_light_limits.LightThatNoShotStates.test_so_is_a_dimmer_one_whose_light_is_gathered` and `test_light_that_does_not_arrive_is_not_refused`, which were seen to fail
without the fix.

**Cost.** Such a frame fails with exit 2, where it had a wrong pixel.

**Attempts to break it.** A point light was put on a floor, 1e-6 and 1e-4 above it, in a corner, and in fog. In 33 million samples of each, none was over 1.5e7.
An independent review put a lamp of 1e4 at the camera itself, in fog, where the true answer has no bound. A small frame had pixels of 2e9, as it had before, and was not refused.

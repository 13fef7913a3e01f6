# A far camera saw a glowing surface through what covered it

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Black letters that stood 1 mm before a glowing sign vanished when the camera was 1 km away. A slab 1 mm thick, which glowed on both sides, was twice as bright
from there. Both were right before [twin emitters](baked-emitters-in-one-place.md) were looked for.

**Cause.** An emitter counted as lying in a surface if it was within a shadow ray's margin, and that grows with the ray's length.

**Fix.** Behind an opaque surface it counts only within four roundings of the largest coordinate of the two triangles, wherever the ray came from. That is half a millimetre at 2 km
from the scene's centre. Behind glass the margin still decides, or a path and its shadow ray would both take the light.

A shadow ray still stops short as it did, and a shot's light is still met wherever a shadow ray would reach it.

**Test.** `test_light_limits.BakedEmittersInOnePlace.test_a_far_camera_does_not_see_through_what_is_a_millimetre_before_one`, which was seen to fail without the fix. In 80 random
pairs that lay in one plane, turned, instanced and off the centre, a camera up to a thousand widths away still saw their sum in every pixel.

**Cost.** The kernel probe has changed.

**Attempts to break it.** None yet.

# A far camera saw a glowing surface through what covered it

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Black letters that stood 1 mm before a glowing sign vanished when the camera was 1 km away. A slab 1 mm thick, which glowed on both sides, was twice as bright
from there. Both were right before [twin emitters](baked-emitters-in-one-place.md) were looked for. A shot's area light showed through a cover in the same way, since
[the fix of its own twins](twin-lights-lose-light.md).

**Found by.** An independent reviewer, in an attempt to break [another fix](baked-emitters-in-one-place.md).

**Cause.** An emitter counted as lying in a surface if it was within a shadow ray's margin, and that grows with the ray's length.

**Fix.** Behind an opaque surface it counts only within four roundings of the largest coordinate of the two triangles, wherever the ray came from. That is half a millimetre at 2 km
from the scene's centre. Behind glass the margin still decides, or a path and its shadow ray would both take the light.

A ray from the camera or a mirror judges a shot's light by the same rounding. A shadow ray still stops short as it did, so any other ray meets such a light wherever a shadow ray would reach it.

**Test.** `test_light_limits.BakedEmittersInOnePlace.test_a_far_camera_does_not_see_through_what_is_a_millimetre_before_one` and
`LightsInOnePlace.test_a_far_camera_sees_one_in_a_wall_but_not_one_a_millimetre_behind_it`, which were seen to fail without the fix. In 200 random
pairs that lay in one plane, turned, instanced and off the centre, a camera up to a thousand widths away still saw their sum in every pixel.

**Cost.** The kernel probe has changed.

**Attempts to break it.** An independent review tried eleven kinds of pair from 1 km, level and turned. Where the cover was itself one of the shot's lights, the camera still saw a
light that lay 1 mm behind it. The same rounding now decides there too (`test_a_far_camera_sees_twins_but_not_one_a_millimetre_behind_another`, seen to fail without
it), and the kernel probe has changed again. A cover of two triangles that is 20 km wide does not hide what is 1 mm behind it, since that is the rounding of its own corners.

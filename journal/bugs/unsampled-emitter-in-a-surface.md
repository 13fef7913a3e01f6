# An emitter that is not sampled can be hidden by a surface that lies in it

**Status:** not a bug. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A glowing cut-out that lies exactly in a plain surface shows in some of its triangles and not in others. So does an emitter that a full light table has
left out. [A sampled emitter](baked-emitters-in-one-place.md) always shows.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** Two surfaces in one place have no order, so either may be in front, as with any two that do not glow. Mitsuba 3 does the same. Of a glowing
card in a black one it showed 0.87, or 0.75 once both were turned, where Ferry showed 0.94 and 0.56.

**Fix.** None is needed. What was wrong with sampled emitters was that shadow rays put them in front while paths put them behind, and the blend of the two was
the picture of no scene. Only paths find these emitters, so each ray sees one whole surface, and the light that is shed is that of what shows. To have
one always in front, move it out by a millionth of its distance from the scene's centre or from the camera, whichever is more.

**Test.** `test_light_limits.BakedEmittersInOnePlace.test_one_that_is_not_sampled_gives_the_light_of_as_much_of_it_as_shows`.

**Cost.** None.

**Attempts to break it.** None yet.

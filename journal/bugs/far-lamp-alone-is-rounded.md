# A far point or spot light with no detailed geometry near it was rounded

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A lamp half a unit over a vast floor, 4,000,000 from the origin, gave light that was up to 96% off the inverse square law.

**Found by.** A developer, who traced an earlier sighting on the real program.

**Cause.** [A frame could be wide for the sake of a light](far-light-alone-is-lost.md), but only of an area light. The lamp and the camera beside it were rounded to steps of a quarter.

**Fix.** Point and spot lights count too (`render/shade/light_grid.cpp`). For one that is on the camera, the distance that counts is that of `look_at`.

**Test.** `system.wide_scenes.ClosedForms.test_a_far_lamp_with_no_detail_near_it`, which was seen to fail without the fix.

**Cost.** Such a frame has the costs of a wide scene's rays.

**Attempts to break it.** An independent tester put a lamp on the camera, and from a billionth to one unit beside it, up to 4,000,000 from the origin. All 16 cases matched the inverse square law.

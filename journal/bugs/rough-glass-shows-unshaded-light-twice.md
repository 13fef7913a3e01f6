# Rough solid glass shows twice a light that it does not shade

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Seen through a slab of roughness 0.3, a sphere light with no shadows, or whose shadow link left out the slab, was 1.7 times as bright as one
that the slab shades. Seen at a slant from the light's side, the picture was 2.2 times as bright. Smooth glass is right.

**Found by.** An independent tester of [the fix for what lies beyond such glass](unshaded-light-counts-twice-beyond-glass.md), on the real program. It is older than that fix.

**Cause.** A path from the camera samples the light where it enters the glass, since the far face does not block that shadow ray, and again where it leaves.

**Fix.** The first sample is right only for a light within the glass, and the second only for one outside. So a shadow ray that solid glass sends inward is
blocked by every object, the far face included, whatever the light's controls. It stands for a refracted view of the light, and through smooth glass such a view
is blocked in the same way. The guess that this needed more state on the wire was wrong: it is one more set of blockers.

**Test.** `test_so_it_does_to_a_camera_that_looks_through_rough_glass` of `system.unshading_glass.UnshadingGlass`, whose two views gave 1.71 and 1.33 before, and
`test_a_light_within_rough_glass_still_shows`.

**Cost.** A light with no shadows now casts a shadow ray from such a point. A solid that is partly diffuse shares that ray among its lobes, so its diffuse light on the
inner side has shadows too. Of 100 random scenes, 11 changed, and none did with this rule alone taken out.

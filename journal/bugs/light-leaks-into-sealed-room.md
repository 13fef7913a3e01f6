# Smooth-shaded boxes let daylight into a sealed room

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/light-leaks-into-sealed-room`.

**How it showed.** A closed corridor that was lined with a box whose corners had averaged normals had pixels of 0.30 under a sun.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** Near the shadow terminator a shadow ray starts from the curved surface that the normals imply. On a coarse mesh that is metres
away, and nothing tested the step.

**Fix.** Such a ray first searches the step back to its surface, and goes on to the light only if that is clear. So it always starts in the
same free space as its surface.

**Test.** `test_direct_light.ShadingNormals.test_a_smooth_box_lets_no_light_into_a_sealed_room`, which was seen to fail without the fix.

**Cost.** One more short ray for each lifted shadow ray.

**Attempts to break it.** An independent review only reran the script, which holds.

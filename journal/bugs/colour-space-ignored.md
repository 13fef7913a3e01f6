# Colour spaces were ignored on primvars and lights

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/colour-space-ignored`.

**How it showed.** A `displayColor` or a light's colour in sRGB, and a dome's image in ACEScg, were taken as linear Rec. 709.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** Only a shader's inputs asked for their space.

**Fix.** Every colour asks `space_of`, which also follows `ColorSpaceAPI`. A dome's image is converted as it is stored.

**Test.** `test_colours_and_a_domes_image_are_converted_from_their_spaces` of `system.usd_shots.Lights`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review tried primvars in sRGB, ACEScg and raw, an empty one, and an inherited linear space. Only the first two changed.

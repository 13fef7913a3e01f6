# An instanced lamp that was modelled away from its origin shaded itself

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/instanced-lamp-shades-itself`.

**How it showed.** A glowing square whose vertices were 100 from its own origin gave 0.44 to 0.92 of the closed form once it was an
instance.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** A shadow ray stopped short by the rounding of the world, but met the lamp in the prototype's space, where rounding was coarser.

**Fix.** A row of the light table records that rounding along its normal, and shadow rays stop that much shorter.

**Test.** `test_light_limits.Extremes.test_an_instanced_lamp_that_was_modelled_far_away_does_not_shade_itself`, which was seen to fail
without the fix.

**Cost.** A row has 136 bytes and not 128, with the wider name. Scenes must be pushed again.

**Attempts to break it.** An independent review only reran the script, which holds.

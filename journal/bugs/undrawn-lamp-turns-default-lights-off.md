# A lamp that was never drawn left an animation black

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** An animated file with no light got no default lights, as it had in d44ac740, if a material had a bright shader that is not drawn: a loose one, or a preview beside MaterialX. So it was for a lamp in a prototype that no instance uses, or one that is always scaled to zero.

**Found by.** An independent tester of the fixes to pictures.

**Cause.** [The search for a lamp at any frame](faded-glow-turns-default-lights-on.md) counted every shader of every bound material.

**Fix.** It follows the surface that is drawn, and passes over idle prototypes. What never changes is judged only by what is baked. [Other cases](default-lights-misjudge-some-glows.md) were fixed later.

**Test.** `system.usd_lasting_defaults.DefaultLights`, and `test_a_still_lamp_that_has_no_size_leaves_the_default_lights_on` of `system.gltf_bystanders.Bystanders`.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.

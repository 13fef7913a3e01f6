# A light that water did not shade left its bed black

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/unshadowed-water-turns-black`.

**How it showed.** With `"shadowed_by": ["!water"]`, the bed of absorbing water kept none of a sun's light.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** A shadow ray that arrives was taken never to have left its solid, so it was absorbed over the whole way to the light.

**Fix.** A ray knows which lights each of its solids shades. A shadow ray is absorbed by the innermost solid that is among its light's
blockers, or else by the fog.

**Test.** `test_solid_glass.Absorption.test_water_that_does_not_shade_a_light_takes_nothing_from_it`, which was seen to fail without the
fix.

**Cost.** A shot is refused if its absorbing materials, times the different ways in which its objects shade lights, are over 65,535.

**Attempts to break it.** An independent review only reran the script, which holds.

# Baked emitters that lie in one another give less than their sum

**Status:** open. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** It was found by reasoning, while [a shot's twin lights](twin-lights-lose-light.md) were mended. Two glowing meshes in one
plane give between once and twice the light of one. So does a shot's light that lies in a glowing mesh.

**Cause.** Light sampling reaches both, but a bounced ray is shaded only at its nearest triangle.

**Fix.** It is fixed for a shot's own lights, which every worker holds. For baked ones nothing was built. What is left to try is to search
the light table for rows within the shadow margin of a hit, which needs a tree over the rows that rays can walk, and their textures.

**Test.** `test_light_limits.LightsInOnePlace.test_a_baked_emitter_gives_all_its_light_though_another_lies_in_it`, which is expected to
fail.

**Cost.** None.

**Attempts to break it.** None yet.

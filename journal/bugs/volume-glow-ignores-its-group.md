# A volume's glow ignored the gain and tint of its group

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A fire went to the layer `light_default`, but `groups` did not dim it. In `ferry live` the mixer dimmed it at once, and the farm's next picture brought it back.

**Found by.** Reading every place where a baked glow is added, in order to [give each object a gain](../baked-emitters.md).

**Cause.** Collisions added their glow without the factor that surfaces had.

**Fix.** Both go through `BakedGlows`.

**Test.** `test_a_glow_obeys_its_group_and_its_own_gain` in `test_usd_volumes.py`.

# Glass within glass refracted as if it were in air, and Arnold's priorities were dropped

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `department/nested_glass_refracts_as_in_air`, `public/glass_priority_ignored`.

**How it showed.** A ball of index 1.5 in a block of 1.5 was a strong lens, and a bubble of index 1 was invisible. A red ball within clear glass of a higher `dielectric_priority` left 0.09 of the green, where it should have left all.

**Found by.** A lighting department's trial, and a review of other people's files.

**Cause.** A ray remembered only the solids that absorbed, and only their colours. Every surface took its other side for the air. Nothing read Arnold's priority, and those of Karma and RenderMan were refused.

**Fix.** A ray remembers each solid's index and priority. [The design](../nested-glass.md) has the rules.

**Test.** `system.nested_glass`, `system.usd_priorities` and `render.SolidsOfARay`. The first two were seen to fail without the fix.

**Cost.** Under 1% of the instructions in scenes that have little or no glass, and 2% in a frame that is filled with it.

**Attempts to break it.** A tester who had not written the fix put balls in a block of the same index: mirrored, rough, of the block's own material, of OpenPBR, and with a shot's `ior`. None bent light. Karma's priorities held on instances, also with two on one asset. A solid with two materials of different roughness or index, and a near plane within a solid, gave the pictures that they give without nesting. Overlapping glass was exact on a farm that lost workers and its leader. One limit showed: if the materials on one solid have different priorities, the faces of the lower one are outranked from within, so they bend no light there.

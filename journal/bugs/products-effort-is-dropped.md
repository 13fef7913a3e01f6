# Samples and ray depths on a render product were dropped

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A `RenderProduct` had `arnold:global:GI_total_depth = 12`, and the shot had the settings' depth.

**Found by.** An independent tester of [the stage's depths](stage-ray-depths-were-dropped.md).

**Cause.** Only the settings were read for these numbers, and on a product they passed as harmless.

**Fix.** Each product's numbers overrule the settings'. The products share one image, so the largest result wins.

**Test.** `system.usd_effort.Depths.test_a_products_own_numbers_overrule_the_settings`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester put MoonRay's, Cycles', Karma's and RenderMan's numbers, clamps, time samples and a depth of volumes on one product and on two. Each reached the shot, and the larger won. A product's own integrator was read or refused by name.

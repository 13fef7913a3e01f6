# A farm that held a city refused it once it was wide

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** A city of 61 MB had rendered on six workers of 48 MB. Baked as a [wide scene](../wide-scenes.md), it had 23 regions in place of 301, and the farm asked for caps of 76 MB.

**Found by.** An independent tester of [that fix](two-far-places-lose-detail.md), on the real programs.

**Cause.** Its 625 anchors were each smaller than a region, so they stayed whole, and one region may bring sixteen times its size in whole prototypes.

**Fix.** An anchor of the world is cut if it is over a sixteenth of a region, unless the scene has over 40,000 prototypes. Its parts are then placed like any region.

**Test.** `test_a_city_divides_as_finely_as_without_it` of `system.wide_scenes.Specks`, which was seen to fail without the fix.

**Cost.** That city has 623 regions. In one run it took 2.3 CPU seconds to render, against 1.5 when it was not wide. Smaller anchors still stay whole.

**Attempts to break it.** Only by the tester who made it.

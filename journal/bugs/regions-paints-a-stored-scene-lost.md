# The page's Regions paints a scene that is safe in the store as "Lost"

**Status:** open. **Kind:** wrong answer. **Reproductions:** the steps below.

**How it showed.** It does so once the workers' copies are gone, also with every worker up again.

**Found by.** An independent reviewer of d44ac740 who used the two web pages in Chromium.

**Cause.** From reading the code: `region_heat_map.cpp` counts only the workers' copies.

**Fix.** None has been tried.

**Test.** `system.page_truth.Farm.test_a_scene_in_the_store_is_not_lost`, which is marked as expected to fail.

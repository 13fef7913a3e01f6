# The page drops a Pause or a Download that is clicked just after the leader dies

**Status:** open. **Kind:** other broken promise. **Reproductions:** the steps below.

**How it showed.** Nothing says so. Quick clicks on a priority are dropped too, if the page is left before they are sent.

**Found by.** An independent reviewer of d44ac740 who used the two web pages in Chromium.

**Cause.** From reading the code: `ask` in `api.js` keeps trying the dead coordinator until `moveTo` replaces the whole page, and the request goes with it.

**Fix.** None has been tried.

**Test.** `system.page_truth.NewLeader.test_a_pause_just_after_the_old_ones_death_is_made_or_complained_of`, which is marked as expected to fail. The bug needs a race, so the test also passes if it does not show.

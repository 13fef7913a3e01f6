# The page loses its layer, zoom, exposure and search when the leader changes

**Status:** open. **Kind:** other broken promise. **Reproductions:** the steps below.

**How it showed.** docs/web.md says that it "keeps its view". Also, with both coordinators down for 16 s, the page goes to a dead one and stays on the browser's error page.

**Found by.** An independent reviewer of d44ac740 who used the two web pages in Chromium.

**Cause.** From reading the code: `moveTo` in `api.js` loads the page anew from the other coordinator, with only what its address holds.

**Fix.** None has been tried.

**Test.** `system.page_truth.NewLeader.test_the_layer_stays`, which is marked as expected to fail. The bug needs a race, so the test also passes if it does not show.

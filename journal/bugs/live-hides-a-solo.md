# In `ferry live`, a solo is hidden once Find is cleared

**Status:** open. **Kind:** other broken promise. **Reproductions:** the steps below.

**How it showed.** On the harbor, find `lamps 5`, solo the last result, and clear Find. The picture is black, nothing shows a solo, and the notice advises an exposure of 186.

**Found by.** An independent reviewer of d44ac740 who used the two web pages in Chromium.

**Cause.** From reading the code: the panel shows a solo only on the light's own row, and lists only the first lights of a large group.

**Fix.** None has been tried.

**Test.** `system.live_controls.Panel.test_a_soloed_light_stays_in_the_list`, which is marked as expected to fail.

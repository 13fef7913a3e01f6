# In `ferry live`, a double click does not reset a blocker's or a door's slider

**Status:** open. **Kind:** other broken promise. **Reproductions:** the steps below.

**How it showed.** The page says "Double-click any slider to go back to the value in the file", and these do not go back.

**Found by.** An independent reviewer of d44ac740 who used the two web pages in Chromium.

**Cause.** From reading the code: a double click sends null for one key, but doors and blockers are lists that are changed whole. `filters.js` takes null for 90 degrees on a door, and drops it on a blocker.

**Fix.** None has been tried.

**Test.** `system.live_controls.Panel.test_a_double_click_gives_a_door_the_files_value`, which is marked as expected to fail.

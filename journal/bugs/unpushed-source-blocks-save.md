# A source that could not be pushed blocked Save

**Status:** fixed. **Kind:** availability. **Reproductions:** `break-shots/live_drops_a_source_saved_in_an_outage`.

**How it showed.** A source that was saved in an outage froze the page, and was never pushed. After that, or a syntax error in the source, Save was refused.

**Found by.** An independent tester of the fixes to shots.

**Cause.** The push ran once, under the session's lock, and its error passed for one in the shot file.

**Fix.** It runs outside the lock, and again unless the source is at fault. Save is refused only if the shot file has text that the session has not taken.

**Test.** `test_a_source_that_cannot_be_pushed_blocks_no_save_and_is_tried_again` in `test_changed_sources.py`.

**Cost.** Saves of the shot file are rendered only after the push. A final, or a new `shutter`, still reads the source under the lock.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

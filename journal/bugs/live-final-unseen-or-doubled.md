# A failed Send final went unseen, and a double click sent two

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** "Saved" replaced the failure at once.

**Found by.** An independent tester of the pages.

**Cause.** The failure was a passing notice, and the button was always live.

**Fix.** The failure is part of the session's state until a final is queued. The button takes one click at a time.

**Test.** `test_live_buttons.py`.

**Cost.** None.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

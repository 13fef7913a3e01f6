# Going back to a snapshot lost what had been typed since

**Status:** fixed. **Kind:** lost data. **Reproductions:** none.

**How it showed.** A new light and its comment went, with no word.

**Found by.** An independent tester of the pages.

**Cause.** A snapshot is a whole shot, and nothing kept the newer file.

**Fix.** The shot is still the snapshot's, since that is what was asked for. Every comment stays, the newer file is kept beside it, and the page says so.

**Test.** `test_live_buttons.py`.

**Cost.** None.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

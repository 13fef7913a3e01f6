# An emitter's controls were dead under a later pattern, and Off lost its gain

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** Gain did nothing, and saved a hidden value. A gain of 0.25 came back as 1.

**Found by.** An independent tester of the pages.

**Cause.** The change went to the item of that name, which a later one overruled. On was always 1.

**Fix.** Such a change gets a new item at the end. On gives back the gain that it had.

**Test.** `live.PageChanges.OfAnEmitterOutweighALaterPattern`, and `test_live_buttons.py`.

**Cost.** None.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

# Blockers, and doors, merged as one value

**Status:** fixed. **Kind:** lost data. **Reproductions:** none.

**How it showed.** An edit of one in the editor took out the page's edit of another, and Undo did the reverse.

**Found by.** An independent tester of the pages.

**Cause.** The page sends those lists whole, and a change gave way as a whole.

**Fix.** They are merged by their parts.

**Test.** `live.PageChanges.OfOneDoorOrBlockerMergeWithTheEditorsOfAnother`.

**Cost.** None.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

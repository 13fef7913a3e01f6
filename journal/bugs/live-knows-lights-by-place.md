# `ferry live` gave a deleted light's changes to a new one in its place

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** An unnamed light that replaced another in the file got the page's unsaved changes.

**Found by.** A reading of the journal.

**Cause.** `match_items` falls back on an item's place.

**Fix.** Changes go by `identify_items`, for which a place is never enough. Those of a light that has gone are rescued.

**Test.** `live.PageChanges.DoNotPassToANewLightInTheDeletedOnesPlace`.

**Cost.** An unnamed light of which one save changes every value counts as new.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

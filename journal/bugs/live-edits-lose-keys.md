# Add, Delete, Duplicate and a camera move lost keys

**Status:** fixed. **Kind:** lost data. **Reproductions:** `test-clients/live_edits_lose_keys`.

**How it showed.** Add replaced a light that was off, Delete took a later light's group, a move took the keys of one coordinate, and a duplicate lost its `look_at`.

**Found by.** An independent tester of the clients.

**Cause.** Each looked at the shot as it was shown, and not at the file.

**Fix.** They work on what the file states. A group may have a setting if the file gives it a light at any frame.

**Test.** `live.LightEdits.*` and `live.PageChanges.GoToTheShownFrameAndKeepTheOtherKeys`.

**Cost.** None.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

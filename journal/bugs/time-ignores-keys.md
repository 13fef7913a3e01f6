# `--time` took a shot's first keys, and one `shutter` for all frames

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `test-clients/held_time_uses_first_shutter`.

**How it showed.** A test frame with `--time 12` was not frame 12 of the sequence. With `--frames` too, a frame depended on which one came first.

**Found by.** Independent testers of the manual and of the clients.

**Cause.** Only `--frames` reached the keys, and a held source was read once.

**Fix.** A still takes its keys at `--time`, where `ferry live` also edits them. A source is read again whenever its time or its shutter differs.

**Test.** `test_every_door.py`, and `live.PageChanges.GoToTheShownFrameAndKeepTheOtherKeys`.

**Cost.** None.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

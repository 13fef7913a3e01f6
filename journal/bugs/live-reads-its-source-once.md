# `ferry live` ignored an edited `shutter` and a saved source

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/live_ignores_edited_shutter`, `test-clients/live_final_has_the_old_source`.

**How it showed.** The picture and the final differed from `ferry submit` of the same files.

**Found by.** An independent tester of the clients.

**Cause.** The scene was found once, and `live` had no check of the shutter.

**Fix.** The scene is part of what a text means. A source is read again when its shutter changes or it is saved, and for each final.

**Test.** `test_every_door.py`.

**Cost.** The page waits while a source is read. A file that the source only refers to is not watched, and shows with the next final.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

# `ferry live` wrote out every light, and lost keys, comments and the animation

**Status:** fixed. **Kind:** lost data. **Reproductions:** `test-clients/live_save_drops_keys_of_other_lights`, `test-clients/live_save_freezes_the_stages_lights`.

**How it showed.** After a touch of a light with no name of its own, Save erased the comments and keys of the others, froze the stage's, and turned the sky twice.

**Found by.** Independent testers of the pages and of the clients.

**Cause.** Such a light could not be changed by name, so a list of the parsed lights replaced the file's.

**Fix.** It is changed by its id, and no list is ever written. The comments within a value that is replaced or deleted stay too.

**Test.** `live.LightEdits.*`.

**Cost.** None.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

# One artist's `shutter` changed what a pushed name meant

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/shots_shutter_moves_pushed_name`.

**How it showed.** After `ferry push set.usda`, a submit of that file with `"shutter": 1` took the name, and everybody's `submit set` was blurred.

**Found by.** An independent tester of the clients.

**Cause.** The hash of a name's source listed the options of an import by hand, and lacked the shutter.

**Fix.** It has the shutter, and binds every member of `ImportOptions`, so a new one stops the build. Sources with no shutter keep their hash.

**Test.** `scene_names.Names`.

**Cost.** None that can be measured.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

# Python and the API dropped the scene's lights, and ignored a long shutter

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/python_drops_scenes_lights`, `client/python_ignores_long_shutter`.

**How it showed.** A light that was added by name replaced all the others, and `base` was refused. A `shutter` that the scene could not give was cut in silence.

**Found by.** An independent tester of the clients.

**Cause.** Python merged the JSON itself, and the API parsed the result over an empty shot. Only the commands checked the shutter.

**Fix.** The coordinator lays any shot that is not complete over the scene, with [the commands' code](../one-way-to-lay-a-shot.md). Python has no merge, and calls a scene that cannot be read for now `RefusedForNow`.

**Test.** `test_every_door.py`.

**Cost.** Such a submit needs the scene's index at the leader. A key that Python used before the upgrade is refused after it, as that of another shot.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

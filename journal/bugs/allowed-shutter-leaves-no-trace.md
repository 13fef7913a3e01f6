# `--allow motion` for a shot's shutter left no `ferry:allowed`

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `test-clients/allowed_shutter_leaves_no_trace`.

**How it showed.** The frame lacked its blur, and neither it nor its job said so.

**Found by.** An independent tester of the clients.

**Cause.** Only a scene recorded what was allowed.

**Fix.** The shot has `lacks_motion`, which is added to the scene's.

**Test.** `test_every_door.py`.

**Cost.** None.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

# A print that was made with `--camera` or `--variant` rendered the default ones

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `test-clients/printed_shot_forgets_its_camera`.

**How it showed.** If anything was animated, the picture was that of the default camera, though the file stated the close-up.

**Found by.** An independent tester of the clients.

**Cause.** Unedited values follow the scene, and nothing recorded how that had been read.

**Fix.** An animated scene's shot has `source_choices`. A source is read with a print's, and a scene that lacks one is refused.

**Test.** `render.ShotText.APrintIsRefusedOverAnotherCameraThanItsOwn`, and `test_every_door.py`.

**Cost.** None.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

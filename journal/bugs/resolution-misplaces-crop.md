# A shot's `resolution` left the scene's crop in its old pixels

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `test-clients/resolution_misplaces_scenes_crop`.

**How it showed.** `dailies.py --resolution` rendered another part of the frame than `--resolution` did.

**Found by.** An independent tester of the clients.

**Cause.** Only the option scaled the crop and the overscan.

**Fix.** The reader scales those that a shot leaves to the scene.

**Test.** `render.ShotText.TheScenesCropFollowsTheResolution`.

**Cost.** None.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

# An unedited print froze the stage's `objects` and `materials`

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/printed_shot_freezes_objects`.

**How it showed.** A shadow flag that came in later was seen by the camera, and one that went stopped the sequence.

**Found by.** An independent tester of the clients.

**Cause.** Only the camera and the lights had checksums. A light that came on later also went to the end of the list, which changed the noise.

**Fix.** Every value has a checksum, and the scene's items keep their order.

**Test.** `render.ShotText.AnUneditedPrintIsNoShotAtAnyFrame`, and `test_every_door.py`.

**Cost.** A print is longer. An earlier one must be printed again to gain this.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

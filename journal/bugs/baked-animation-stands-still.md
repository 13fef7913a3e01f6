# `--frames` of a baked or pushed animation repeated one frame

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/frames_of_pushed_animation_stand_still`.

**How it showed.** Every frame was the one that was baked, with exit 0.

**Found by.** An independent tester of the clients.

**Cause.** Nothing looked at `--frames` for a scene that is not read again.

**Fix.** It is refused as `motion`, unless the shot has keys for something that is seen. A move of the camera over a held pose is in the manual, and stays.

**Test.** `test_every_door.py`.

**Cost.** A baked pbrt scene with motion blur cannot be told from an animation, so it too needs such keys, or `--allow motion`.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

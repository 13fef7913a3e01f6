# `--frames` of a bake is refused even where its pose is the one that is meant

**Status:** open. **Kind:** availability. **Reproductions:** `break-shots/right_frames_are_refused`.

**How it showed.** `--frames 7` of a bake at `--time 7` is refused as `motion`, and so are keys of `seed` over a held pose.

**Found by.** An independent tester of the fixes to shots.

**Cause.** A baked scene does not record its time.

**Fix.** None yet. To allow any single frame would give `--frames 3` the pose of frame 7, as when a queue sends one frame a task. To allow keys of `seed` would let an animation with such a shot stand still.

**Test.** `test_a_bake_gives_the_very_frame_that_was_baked` in `test_changed_sources.py`.

**Cost.** Both need `--allow motion`.

# `--frames` repeated the first frame of some animated stages

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/sequence-freezes`, `client/frames-repeat-first`.

**How it showed.** A hidden skeleton's motion, a camera's `exposure:iso` or an instancer's `ids` did not change from frame to frame.

**Found by.** The independent reviews of 50a9a74 that covered the importers and the clients.

**Cause.** A stage counted as animated only if the translator itself had read a varying value, and USD's own functions read these.

**Fix.** Every prim that is used passes through `Stage.load`, which calls the stage animated if any of the prim's attributes may vary, or if it has
clips.

**Test.** `test_each_frame_is_read_whatever_it_is_that_changes` of `system.usd_omissions.Sequences`, which was seen to fail without the fix.

**Cost.** A stage is read at each frame even if what varies changes no pixel.

**Attempts to break it.** An independent review reran both reproductions, which hold. It found `system.animation.Usd` as strict as it was: that
test only gained `--leave-out-unreadable` for its volume, and still requires one warning for all frames.

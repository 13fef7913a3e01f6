# `--supersede` on a still cancelled the last frame of a sequence

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** An artist queued frames 1 to 3 of a shot, and then tried a draft of it with `--supersede`. Frame 3 was cancelled.

**Found by.** An independent tester of the clients and connectors, on the real programs.

**Cause.** The frames of a sequence had the same label as a still of that shot, and the previous try is found by its label.

**Fix.** Their label ends in " (frames)".

**Test.** `system.sequences.Sequences.test_a_still_supersedes_no_frame_of_a_sequence`, which was seen to fail without the fix.

**Cost.** `ferry status` and the API show that label.

**Attempts to break it.** An independent tester queued a sequence of one frame and a still, from a shot file whose name has 225 bytes. `--supersede` cancelled the still
alone.

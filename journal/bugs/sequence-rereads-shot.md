# A save of the shot file in mid-sequence changed the later frames

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** `ferry submit --frames 1-8` gave four frames of the old shot and four of the new, and exited 0.

**Found by.** An independent tester of the clients and connectors, on the real programs.

**Cause.** The file and its images were read again for each frame.

**Fix.** A command reads the file once, and keeps its images for as long as its frames name the same ones.

**Test.** `cli.ShotOptions.ASaveInMidSequenceChangesNoFrame`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester removed the shot file and replaced its sky after the first of 12 frames, under `render` and `submit`, and all frames kept
the first sky. A sky that is keyed from one file to another and back was right in each frame.

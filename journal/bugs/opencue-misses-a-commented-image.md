# An OpenCue job did not pin an image that followed a comment

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** With `"image": /* "old.exr" */ "sky.exr"`, the launch did not pin sky.exr, so no frame would have failed after an edit of it.

**Found by.** An independent tester of the clients and connectors.

**Cause.** `launch.py` looked for a name right after its key.

**Fix.** It takes the comments out first, so an image that is commented out is not pinned either.

**Test.** `system.pipeline.Examples.test_an_opencue_job_pins_the_images_that_are_not_commented_out`.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.

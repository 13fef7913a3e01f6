# Passes that hold each other out did not add up with a light cache

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none in the shared set.

**How it showed.** Two passes matted each other. With a light cache their sum differed from the whole picture by 2 to 3% in a pixel at 8 samples, though the means agreed. Plain frames add up exactly.

**Found by.** An independent tester of passes.

**Cause.** A path of the training ended at a holdout, as the frame's paths do. So each pass had a table of its own, and cut its paths in other places.

**Fix.** A training holds nothing out, not even the fog.

**Test.** `test_light_cache.Layers.test_two_pictures_that_hold_each_other_out_add_up_to_the_whole`, which was seen to fail.

**Cost.** A pass that is mostly held out trains for as long as the whole picture does.

**Attempts to break it.** None.

# An OpenCue sequence mixed two versions of its shot

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `test-clients/opencue_sequence_mixes_shot_edits`.

**How it showed.** Frames that began after an edit took it.

**Found by.** An independent tester of the clients.

**Cause.** Each frame reads the shot by its path.

**Fix.** The launch gives each frame the checksums of the shot and its images, and a frame that finds others exits 2.

**Test.** `test_pipeline.Examples.test_an_opencue_task_outlasts_a_full_farm_and_its_own_death`.

**Cost.** None.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

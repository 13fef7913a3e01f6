# `ferry live` missed a value clip that came to hide one on the search path

**Status:** fixed. **Kind:** wrong picture. **Reproductions:** its tests.

**How it showed.** A prim named the clip `@clip.usda@`, which USD found in the last folder of the search path. The artist saved one in an earlier folder, and the page kept the old picture.

**Found by.** An independent tester of [the same for layers](live-misses-an-override.md).

**Cause.** A clip is not among a layer's composition dependencies, for which the places of the search were reported.

**Fix.** The places are reported for each clip and manifest that a prim names.

**Test.** `system.live_sources.Stages.test_a_clip_that_comes_to_hide_another`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester saved clips in subfolders of two earlier search folders and removed one, and saved them beside the layer, for a reference, for an instance and for a template. The page followed each with the bits of a render.

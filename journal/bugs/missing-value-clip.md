# A missing value clip made its mesh vanish

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/missing-value-clip`.

**How it showed.** A mesh that took its points from clips was not drawn if a clip's file was absent, with exit 0.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** With no manifest, USD opens the clips as it composes, and the translator threw those complaints away. Of a template's missing files USD
says nothing.

**Fix.** Every complaint that is taken is checked for clips. `composition/clips.py` looks for the manifest, and for a template's files on either side
of the frame. A mesh with faces and no points is an error too.

**Test.** `test_a_missing_value_clip_is_named_with_no_manifest_and_in_a_template` of `system.usd_omissions.WhatCannotBeRead`, which was seen to fail
without the fix.

**Cost.** A template with gaps is refused at the frames of the gaps, where USD would hold the nearest file.

**Attempts to break it.** An independent review compared the old and the new program on 18 stages with clips: subframes, negative frames, offsets, other
rates, instances and packages. A set that `clipSets` switches off was refused for its missing files, and is passed over now
(`test_a_set_of_clips_that_is_switched_off_may_be_missing`, seen to fail). A guide's missing template is refused, as its missing listed clips were before.

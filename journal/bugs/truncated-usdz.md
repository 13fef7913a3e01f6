# A .usdz that was cut short was accepted

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/truncated-usdz`.

**How it showed.** A package cut in half rendered without its textures, with exit 0.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** USD reads a zip file from the front, and never looks for its directory.

**Fix.** `composition/packages.py` requires the directory of every package that a layer or an image comes from.

**Test.** `test_a_package_that_is_cut_short_is_refused` of `system.usd_omissions.WhatCannotBeRead`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review read three sound packages, one from Blender and two with value clips. None was refused.

# Arnold's rendering space was ignored

**Status:** fixed. **Kind:** wrong picture. **Reproductions:** `public/arnold_rendering_space_ignored`.

**How it showed.** With `arnold:global:color_space_linear = "ACEScg"`, the image was in Rec. 709, with exit 0.

**Found by.** A review of public files.

**Cause.** `color_space*` was in the list of harmless controls.

**Fix.** The attribute is read in its three spellings, and overrules `renderingColorSpace`, as it does in Arnold. A space that Ferry cannot render in is refused.

**Test.** `system.usd_effort.Choices.test_arnolds_rendering_space_overrules_usds`.

**Attempts to break it.** An independent tester tried six names of spaces, and `ArnoldOptions` in place of settings. Each was read rightly or refused by name.

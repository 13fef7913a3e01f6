# `ferry live` kept the old picture when a new file hid one on the search path

**Status:** fixed. **Kind:** wrong picture. **Reproductions:** its tests.

**How it showed.** A stage named `@prop.usda@`, which USD found in the last folder of `PXR_AR_DEFAULT_SEARCH_PATH`. The artist saved a `prop.usda` in an earlier folder, or beside the stage. `ferry render` used the new file, and the page went on showing the old one.
The same held for textures and for MaterialX includes. And no save was noticed of a layer whose path had a no-break space or an ideographic space.

**Found by.** An independent tester of [the watch of every file](live-misses-a-sublayer.md).

**Cause.** The translator reported the places where USD had looked only for a file that was found nowhere. And to keep out paths that are not UTF-8, it reported only paths that Python calls printable, which those spaces are not.

**Fix.** The translator reports each place where USD looked in vain, whether or not the search then succeeded. It leaves out only the paths that are not UTF-8, so a sequence now notices a save of such a layer too.

**Test.** `test_files_that_come_to_hide_others_on_the_search_path` and `test_a_layer_whose_path_has_an_unusual_space` in `tests/system/clients/test_live_sources.py`, which were seen to fail without the fix.

**Cost.** If USD has found any layer by a search, each layer is asked once for the files that it names.

**Attempts to break it.** An independent tester saved overrides in a folder of the search path that did not yet exist, for an instanced reference, a UDIM tile, a dome's image, and a variant's reference through a symbolic link, and then removed one. The page followed each. It missed an override of a value clip, which is [now fixed](live-misses-a-clips-override.md).

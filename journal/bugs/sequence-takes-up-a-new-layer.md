# A sequence took up a new layer that hid one on the search path

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A stage found asset.usda on `PXR_AR_DEFAULT_SEARCH_PATH`. An edited copy was saved beside the stage in mid-sequence, and the later frames had that, with exit 0.

**Found by.** An independent tester of the clients and connectors.

**Cause.** [Only files that had been read](sequence-mixes-versions-of-its-source.md) were compared.

**Fix.** A file that a later frame reads first is refused if it has changed since the sequence began, and has the name of one that an earlier frame read.

**Test.** `base.SourceVersions.AFileThatWasLookedForMayNeitherComeNorGo`. The rule [has since been replaced](../one-version.md) by one that needs no clock.

**Cost.** A cache that is still being written stops a sequence, if its files have one name in a folder for each frame. Files with a number in their names do not. A file server's wrong clock can hide such a save, or have one just before the start refused.

**Attempts to break it.** An independent tester reports: Sequences with clips, volumes and images of one name in a folder for each frame rendered, plain and in a usdz, but a chmod or a hard link in mid-sequence stopped them, which is now fixed unless their folder changes too.

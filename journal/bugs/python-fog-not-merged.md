# The Python client reset the rest of the fog

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `client/python-fog-not-merged`, `promises/python-fog-not-merged`.

**How it showed.** A change to the fog's density put its other keys back to their defaults, so every pixel differed from that of the same change in a
shot file.

**Found by.** The independent reviews of 50a9a74 that covered the clients and the promises.

**Cause.** `Farm.submit` merged only `camera` and `filter`, and only one level deep.

**Fix.** It merges objects at every depth, as a shot file does.

**Test.** `system.pipeline.Client.test_changes_are_merged_at_every_depth_as_a_shot_file_is`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review reran a reproduction, which held, and read the merge beside the shot reader's.

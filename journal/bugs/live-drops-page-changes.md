# `ferry live` dropped the page's changes at an editor's save

**Status:** fixed. **Kind:** lost data. **Reproductions:** `client/live-drops-page-changes`.

**How it showed.** Changes were lost in silence when a save edited an unnamed light and added another, named a `base`, or made one change impossible.

**Found by.** The independent review of 50a9a74 that covered the clients.

**Cause.** A light was followed only if it was unchanged, named or in a list of the same length. The other two cases cleared all the changes.

**Fix.** A change follows the light that is most like its own. A new base clears nothing. If the result is no valid shot, only the values that make it
so are dropped. Whenever any change is dropped that the save did not itself overwrite, the earlier working copy is written to a file, and the page and
the terminal say where.

**Test.** `system.live.Files.test_changes_that_cannot_stay_are_rescued_and_replace_no_earlier_ones`, which was seen to fail without the fix. Four new
cases of `live.WorkingCopy` cover the merge.

**Cost.** None.

**Attempts to break it.** An independent review reran the reproduction, which held. It found two more cases. After going back to a snapshot, or
undoing past a save, the next save in the editor dropped in silence all that had come back. The earlier file is now merged with the new one
(`JsonMerge`), and what cannot stay is rescued. `system.live.Files.test_going_back_to_a_snapshot_or_past_a_save_outlasts_a_save_in_the_editor` was
seen to fail without that. And where the whole camera or the list of groups had `keys`, the page's change overwrote the editor's change of the same
value; `live.WorkingCopy.ASaveWinsAlsoWhereTheValueIsWithinKeys` shows that.

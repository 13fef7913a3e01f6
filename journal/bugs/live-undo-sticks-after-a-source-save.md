# Undo stuck once the source renamed a changed light

**Status:** fixed. **Kind:** lost data. **Reproductions:** `break-shots/live_undo_sticks_after_a_source_save`.

**How it showed.** Every Undo and snapshot was refused, and an added light left the page.

**Found by.** An independent tester of the fixes to shots.

**Cause.** An earlier text was read over the new scene as it stood, and refused or dropped whole.

**Fix.** `fitted_to_scene` takes out only the changes that the scene refuses. The page says so, and the whole text is rescued.

**Test.** `test_undo_and_snapshots_outlast_the_renaming_of_a_changed_light` in `test_changed_sources.py`.

**Cost.** The text is read once for each change in a part that does not fit.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

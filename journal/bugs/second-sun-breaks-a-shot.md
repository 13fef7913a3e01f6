# A second sun broke a shot that `ferry live` had saved

**Status:** fixed. **Kind:** availability. **Reproductions:** `break-shots/second_sun_breaks_a_saved_shot`.

**How it showed.** The shot was refused, though the light that it changed was untouched.

**Found by.** An independent tester of the fixes to shots.

**Cause.** All distant lights stood at zero, so a second changed the id of the first.

**Fix.** The id also has the direction of a sun or a spot, and whether a sky has an image.

**Test.** `test_a_second_sun_leaves_the_first_its_id` in `test_changed_sources.py`.

**Cost.** Turning an unnamed sun or spot in its source now refuses the shot, as moving a lamp does. So still does a new twin with the same type, place and direction.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

# A frame that an upgrade started again got a hallmark that no submit matched

**Status:** fixed. **Kind:** wasted work. **Reproductions:** its test.

**How it showed.** It was found by reading. The frame's file was right, but the next submit would have traced it again.

**Found by.** The design review, and the tester of the core.

**Cause.** `new_restart_record` copies a record field by field, and left out `recipe`.

**Fix.** It copies that too.

**Test.** `RestartedFrame.KeepsItsPlaceInItsSequenceAndItsRecipe`, which fails without the fix.

**Cost.** None.

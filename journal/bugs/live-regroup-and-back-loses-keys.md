# In `ferry live`, an emitter that went back to its group did not bring back all of the group's setting

**Status:** fixed. **Kind:** lost edit. **Reproductions:** its test.

**How it showed.** With `groups`, or an item of it, under `keys`, a change of group and a Reset left the gain at the shown key alone. The setting also went last in the list, and other emitters lost their Reset button. If a gain that a later pattern overrules was changed meanwhile, the setting did not come back at all, or a double click on that gain was refused.

**Found by.** An independent tester of the fixes to the two pages.

**Cause.** The setting was dropped at every key, but restored at one, into a copy that had all changes folded into its text. And only a change of `group` was thought to empty or fill a group, though an overruled value moves all of the emitter's changes to a new item.

**Fix.** The setting is restored at every key and in its place. Any change to an emitter may drop or restore one.

**Test.** `system.live_controls.Regrouping.test_a_refilled_group_has_its_keys_and_its_place_again`, `system.live_controls.Regrouping.test_a_gain_that_a_later_pattern_overrules_may_be_set_and_reset_meanwhile`.

**Cost.** Each change to an emitter copies the shot once more. That was not timed.

**Attempts to break it.** An independent tester reports: In 430 random sessions, some at other times and some with keys, every refilled group had the file's gain again at the shown frame, and each saved file rendered at three frames.

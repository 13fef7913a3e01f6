# In `ferry live`, an emitter that left one group took away another group's gain

**Status:** fixed. **Kind:** lost edit. **Reproductions:** its test.

**How it showed.** A later pattern in `emitters` set the emitter's gain. The page changed that gain, put the emitter in a new group, gave the group a gain, and moved the emitter on. The gain of `default` was then gone, and Save wrote that.

**Found by.** An independent tester of the fixes to the two pages.

**Cause.** The fix of [live-cannot-regroup-a-last-emitter](live-cannot-regroup-a-last-emitter.md) dropped the group of every item with the emitter's name, emptied or not. The page adds a second such item when a pattern overrules the first.

**Fix.** Only groups that the changed shot lacks lose their settings.

**Test.** `system.live_controls.Regrouping.test_only_the_emptied_group_loses_its_gain`.

**Cost.** A change that empties a group with a setting reads the shot a few more times. That was not timed.

**Attempts to break it.** An independent tester reports: In 430 random sessions that were checked against a model, with patterns, repeated items, keys and saves from an editor, no group that kept a light lost its gain.

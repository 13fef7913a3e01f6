# A shot's blockers dropped the stage's filters with no word

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A stage's light had a barn, and a shot gave that light one flag in `blockers`. The barn was gone, and nothing said so.

**Found by.** A reviewer of [the rule that a shot drops nothing](../a-shot-drops-nothing.md).

**Cause.** The list takes the place of the light's own. It must go on doing so: the manual of 0.2.0 says that "the keys that you give replace the light's own", and `ferry live` has saved whole lists, which would be doubled.

**Fix.** The commands warn, with the light's name and the remedy, if a list that is not empty lacks one of the blockers that the light had. `--aovs` replaces for the same reason, and already had such a warning and a form with `+`.

**Test.** `test_a_shot_is_told_if_its_blockers_drop_those_of_the_stage` of `system.usd_light_filters`, which was seen to fail without the fix.

**Cost.** A shot that has only moved one of the stage's blockers gets the warning too, since blockers have no names.

**Attempts to break it.** A tester got the warning with a baked scene, a pattern, stacked shots, `--frames` and `ferry layer`.

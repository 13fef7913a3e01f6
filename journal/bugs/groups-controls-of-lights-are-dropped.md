# A group's `arnold:normalize` and `arnold:aov` did not reach its lights

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A rectangle three units wide, under a group with `primvars:arnold:normalize = 1`, was three times too bright. With the group's `primvars:arnold:aov`, its light went to the default group's layer.

**Found by.** An independent tester of [small controls](small-controls-still-dropped.md).

**Cause.** Both are read only on the light itself. From above, the first counted as idle at Arnold's default, and the second as harmless.

**Fix.** Each is refused when a light inherits it, unless it repeats what the light has.

**Test.** `system.usd_switches.Lights.test_a_groups_normalize_and_light_group_are_refused`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester put the two controls two levels up, on one of two instances and on a point instancer, as an integer and a token, and above a dome, a distant light and a mesh light. All ten stages were refused. RenderMan's and Karma's light groups, written as primvars of a group, are still passed over.

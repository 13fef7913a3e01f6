# Four more values are dropped with exit 0

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** A group's `primvars:arnold:exposure = 2` left its lights as they were. An `arnold:image` with constant `uvcoords` was drawn with the mesh's own. An emission of "1e39" in a `.mtlx` file was black.
A rectangle three units wide with `primvars:arnold:normalize = 1` was three times too bright.

**Found by.** An independent tester of the refusals.

**Cause.** An inherited control was judged on a light only if it had a rule for lights, and `arnold:exposure` had only the camera's. The reader of `uvcoords` asked only whether it was connected,
which counts as reading it. A number that is too large for a float parsed whole. `arnold:normalize` counted as idle at Arnold's default, though that overrules UsdLux's.

**Fix.** `arnold:normalize` is read, and the others are refused. Karma's `contribs`, which was refused as a primvar, is now read under any prefix.

**Test.** `system.usd_switches.Lights`, `system.usd_unread_inputs.Refused` and `system.usd_materialx_files.Documents` each have a case that was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester put eleven controls of lights on a group, and seven numbers that no float holds in a `.mtlx` file. The numbers were refused, but for one that rounds to zero, and so were eight of the controls. A group's `arnold:normalize` and `arnold:aov` were dropped, which is [now fixed](groups-controls-of-lights-are-dropped.md). A group's `arnold:visibility:diffuse_reflect` acts on its shapes alone, which was not compared with Arnold.

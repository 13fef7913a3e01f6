# Blender's exports were refused for the names of their sets of uv

**Status:** fixed. **Kind:** false refusal. **Reproductions:** its test.

**How it showed.** A UV Map node before a Mapping was refused as `primvars`, with the exporter's defaults. So was a map with a space in its name, with MaterialX.

**Found by.** An independent tester of scenes, who compared the exports of Blender 4.5 and 5.3 with Cycles.

**Cause.** The exporter renames a mesh's sets, to `st` and to valid identifiers, and does not always tell the material.

**Fix.** A shader of Blender's looks for the identifier, and a mesh of Blender's that lacks `UVMap` gives its `st`.

**Test.** `test_a_set_of_uv_is_found_by_the_name_that_it_had_in_blender`, of `system.usd_blender.Releases`.

**Cost.** None. An active set of another name than `UVMap` is still refused there, since it cannot be told from one that is missing.

**Attempts to break it.** An independent tester reports: Sets named UVMap.001, "2nd map", a:b and one in Japanese, and UVMap beside another active set, matched Cycles with and without MaterialX.

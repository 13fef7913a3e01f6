# A source with very many materials or meshes took a bake past `--memory`

**Status:** fixed. **Kind:** broken promise. **Reproductions:** none.

**How it showed.** It is what is left of [C5](bake-tables-unbounded.md). With `--memory 100MB`, 90,000 named pbrt materials took 203 MB, as many pbrt
objects took 128 MB, and 20,000 glTF meshes with a material each took 120 MB. The scenes were right. With the default of 2 GB it would take some
hundreds of thousands of them.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** The bake counts its own tables, at 600 bytes a record. An importer's tables of names, materials and planned meshes were counted by nobody, and
took up to 4 KB a record.

**Fix.** There is one account. The pbrt and glTF importers add their tables to the survey's, by `SceneSink::count_table`, and so does a push's list of
files. A source is refused, at its place, when the sum passes what `--memory` leaves. The sum is made from sizes and not from resident memory, so
chance has no part in it. A glTF file's meshes are now planned and read 512 at a time, which takes a third to a half of the memory that such files
took. A USD stage is not counted so: what is outside its payloads must fit, as its guide says.

**Test.** `test_very_many_named_materials_are_baked_within_memory_or_refused` and `test_very_many_gltf_meshes_are_not_all_planned_at_once` of
`system.bake.Streaming`, which were seen to fail without the fix.

**Cost.** The sizes are estimates. At 64 MB and 200 MB, the largest pbrt sources that were accepted peaked at 87 to 101% of `--memory`. So one that would
have fitted in the last eighth may now be refused, and the edge is good to about 1%. No glTF file of those tried that fitted before is refused.
A push keeps more in reserve: at 120 MB it refuses 40,000 named materials, which had peaked at 103 MB.

**Attempts to break it.** An independent review baked seven more kinds of pbrt table in 64 MB. Instances that come before their objects took 261 MB, and named coordinate
systems 87 MB. Both are now counted, and are cases of the first test, which were seen to fail without that. A glTF file of 1,300 meshes has the id that it had when it was
planned whole. The older test has become stricter.

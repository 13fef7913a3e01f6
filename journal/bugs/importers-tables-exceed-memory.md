# A source with very many materials or meshes can take a bake past `--memory`

**Status:** open. **Kind:** broken promise. **Reproductions:** none.

**How it showed.** It is what is left of [C5](bake-tables-unbounded.md). With `--memory 100MB`, 90,000 named pbrt materials took 203 MB, as many pbrt
objects took 128 MB, and 20,000 glTF meshes with a material each took 120 MB. The scenes were right. With the default of 2 GB it would take some
hundreds of thousands of them.

**Cause.** The bake counts its own tables, at 600 bytes a record. An importer's tables of names, materials and planned meshes are counted by nobody, and
take up to 4 KB a record.

**Fix.** Not made. Holding the bake's tables to the third that importers leave would refuse sources that fit today, and would still not count the
importers' own. A check of resident memory would refuse by chance. What is left to try is one account, to which the importers and the survey all charge
their records.

**Test.** `test_very_many_named_materials_are_baked_within_memory_or_refused` of `system.bake.Streaming`, which is expected to fail.

**Cost.** None.

**Attempts to break it.** An independent review found these cases.

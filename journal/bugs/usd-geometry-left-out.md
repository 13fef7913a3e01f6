# USD geometry that Ferry could not draw was left out

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/unknown-prims-vanish`, `import/known-geometry-left-out`.

**How it showed.** NURBS, volumes, procedurals, a renderer's own lights, and meshes or instancers that lacked an array were missing from the image,
with exit 0. So was a glTF primitive whose positions were in no buffer view.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** The translator warned of known types, and passed over unknown types and incomplete prims.

**Fix.** Each is an error that names the prim, unless `--leave-out-unreadable` is given. The library has no renderer's schemas, so
`composition/prim_types.py` judges an unknown type by its name and its attributes, and refuses it if in doubt.

**Test.** `test_it_is_an_error_unless_leaving_it_out_is_allowed` of `system.usd_omissions.WhatCannotBeRead`, which was seen to fail without the fix.
`test_what_draws_nothing_stops_nothing` guards the other side.

**Cost.** A stage with a volume needs the new option. So does one with a studio's own type that draws nothing, if its name does not say so, it
does more than group other prims, and it has no fallback type.

**Attempts to break it.** An independent review rendered all 82 sample files and 33 types of prim with the old and the new program. Of the samples only the
volume is refused. A studio's type that only groups its children, and a `Points` with one width and no points yet, were refused for nothing, and are
read again. A harmless type's transform was dropped in silence, which misplaced its children, and is now refused. The tests are
`test_a_studios_own_type_may_group_prims_but_not_move_them` and `test_points_that_are_not_yet_emitted_may_have_a_width`, which were seen to fail. The
changed tests of `usd_composition` and `usd_studio` are as strict as they were.

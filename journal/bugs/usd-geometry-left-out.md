# USD geometry that Ferry could not draw was left out

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/unknown-prims-vanish`, `import/known-geometry-left-out`.

**How it showed.** NURBS, volumes, procedurals, a renderer's own lights, and meshes or instancers that lacked an array were missing from the image,
with exit 0. So was a glTF primitive whose positions were in no buffer view.

**Cause.** The translator warned of known types, and passed over unknown types and incomplete prims.

**Fix.** Each is an error that names the prim, unless `--leave-out-unreadable` is given. The library has no renderer's schemas, so
`composition/prim_types.py` judges an unknown type by its name and its attributes, and refuses it if in doubt.

**Test.** `test_it_is_an_error_unless_leaving_it_out_is_allowed` of `system.usd_omissions.WhatCannotBeRead`, which was seen to fail without the fix.
`test_what_draws_nothing_stops_nothing` guards the other side.

**Cost.** A stage with a volume needs the new option. So does one with a studio's own type that draws nothing, if its name does not say so and it has
no fallback type.

**Attempts to break it.** None yet.

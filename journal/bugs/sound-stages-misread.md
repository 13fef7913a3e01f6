# An older rig kept its bind pose, and a studio's own prim was refused

**Status:** fixed. **Kind:** wrong answer, and a needless refusal. **Reproductions:** `public/old_rig_stays_in_bind_pose`, `public/pipeline_prim_refused`.

**Cause.** USD ignores a binding to a skeleton unless `SkelBindingAPI` is applied, which older caches never did. And a prim of an unknown type was refused unless its name was known to be harmless.

**Fix.** The schema is applied in memory, in the layer that describes the prim, since the session layer cannot reach into an instance. An unknown type is refused only if its
name or its attributes suggest geometry.

**Test.** `test_a_rig_needs_no_applied_schema_even_in_an_instance_from_a_payload` and `test_what_draws_nothing_stops_nothing` of `system.usd_omissions.WhatCannotBeRead`.

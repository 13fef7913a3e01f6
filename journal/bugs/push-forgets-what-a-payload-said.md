# A push forgot what had been said as a payload was loaded

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `clients/k24_push_says_that_a_variant_set_is_missing`.

**How it showed.** After an edit, `push --variant` said that the stage had no such set, though it baked. A push could also accept a set that had gone, or go on without a layer that a bake refused to lack.

**Found by.** The first was known from the design of memos, and an independent tester of the clients reproduced it. The others were found by reading the code.

**Cause.** All that is found as a payload is loaded went to the findings of whichever unit loaded it, which may only have needed a material from it.

**Fix.** A unit notes the sets of the prims that it uses itself. If no unit has a set, the translator loads the other payloads in turn until one does. A payload whose loading met any trouble gets no memo, whoever loaded it.

**Test.** `system.usd_stale_memos.WhatIsSaid`, whose three tests were seen to fail without the fix.

**Cost.** A `--variant` that names no set of the stage is refused only once all payloads have been loaded. One whose set is only in a hidden payload is now accepted.

# Two odd stages ended in a Python traceback

**Status:** fixed. **Kind:** crash. **Reproductions:** none.

**How it showed.** Prims nested 600 deep, or a layer's description that was not UTF-8, gave a traceback and exit 1.

**Cause.** The walk was recursive, and the description was read outside any handler.

**Fix.** The walk keeps its own stack, such a description is passed over, and any other fault of a value is an error of the stage.

**Test.** `test_prims_may_be_nested_deeply_and_a_layer_may_have_any_description` of `system.usd_omissions.WhatCannotBeRead`, which was seen to fail
without the fix.

**Cost.** None.

**Attempts to break it.** None yet.

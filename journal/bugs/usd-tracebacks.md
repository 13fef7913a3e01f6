# Two odd stages ended in a Python traceback

**Status:** fixed. **Kind:** crash. **Reproductions:** none.

**How it showed.** Prims nested 600 deep, or a layer's description that was not UTF-8, gave a traceback and exit 1.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** The walk was recursive, and the description was read outside any handler.

**Fix.** The walk keeps its own stack, such a description is passed over, and any other fault of a value is an error of the stage.

**Test.** `test_prims_may_be_nested_deeply_and_a_layer_may_have_any_description` of `system.usd_omissions.WhatCannotBeRead`, which was seen to fail
without the fix.

**Cost.** None.

**Attempts to break it.** An independent review tried a chain of 400 shaders, an exposure of 5,000, a light at infinity and a negative radius. Each
was refused with exit 2 and no traceback. Instances that were nested 300 deep were still being read after 150 s on a loaded machine. They are now
refused at the 33rd level (`test_instances_that_are_nested_too_deeply_are_refused_from_the_outside`).

# One artist's `submit --variant` changed what a pushed name meant for everybody

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** After `ferry push city.usda`, Ann submitted that file with a low variant. Bob's `ferry submit city` then rendered the low variant too.

**Found by.** An independent tester of the clients and connectors, on the real programs.

**Cause.** A submit may move a pushed name if it is of the same source, and a source was known by its path alone.

**Fix.** The options with which a file is read are part of its source.

**Test.** `system.scene_names.Names.test_a_submit_of_another_variant_leaves_the_name_with_what_was_pushed`, which was seen to fail without the fix.

**Cost.** The frames of an animated file whose name was pushed on purpose no longer take that name in turn.

**Attempts to break it.** An independent tester found that it broke sequences of a baked folder: see [that bug](sequence-of-a-folder-refused.md). `--frames` also counts
as another option for an edited file that is not animated, so the pushed name then stays where it was, and the command says so.

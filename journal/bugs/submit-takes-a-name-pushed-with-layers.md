# A plain submit took a name that was pushed with layers

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `clients/submit_takes_a_name_that_was_pushed_with_layers`.

**How it showed.** After `push FILE --bake-layers uv` and a plain `submit FILE`, everybody's `submit NAME --aovs uv` exited 2.

**Found by.** An independent tester of the clients.

**Cause.** The layers were left out of the source that a name remembers, so the two commands seemed to read one source.

**Fix.** They are a part of it, in any order. A source with no layers has the hash that it had.

**Test.** `test_scene_names.Names.test_a_plain_submit_leaves_the_name_with_what_was_pushed_with_layers`.

**Cost.** A try supersedes only one that baked the same layers, as with `--variant`.

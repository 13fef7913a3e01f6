# Every level of detail is drawn at once

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `public/lod_levels_all_drawn`.

**How it showed.** All three children of a prim with `LODRootAPI` were drawn, and the command exited 0.

**Found by.** A trial against USD's own definitions.

**Cause.** UsdLod came with a new pin of USD, and nothing compared the library's schemas with those that Ferry knows.

**Fix.** The walk enters only the level that the nearest override or the root's default index names. Instances that choose differently get prototypes of their own.
A test now fails if the library has a schema with no verdict. See [the decision](../unread-inputs-and-schemas.md).

**Test.** `system.usd_schemas.LevelsOfDetail`, which fails on 98a71f27, and `Verdicts`.

**Cost.** None.

**Attempts to break it.** An independent tester tried roots in native instances, point instancers and payloads, overrides from above, lights as levels, an inactive level, stages large enough for several processes, and an animated index on a farm, whose three frames had one machine's bits. Each showed the right level. A missing file of a level that is not shown still refuses the stage if it is a reference, or lies within an instance.

# Five nested instancers of minute copies take minutes to trace

**Status:** open. **Kind:** hang. **Reproductions:** `known/minute_nests_never_end`.

**How it showed.** Each has 10,000 copies, a hundredth of its size. They bake in two seconds, and 64 paths take over 100 s. With four levels they take under one. On a farm, another artist's frame of 0.5 s took 25 s beside them.

**Found by.** Ferry's own documents admitted it, and an independent reviewer of d44ac740 reproduced it.

**Cause.** From reading the code: `Survey::bound_nests` counts crossings by the boxes' own areas, though the leaves are far below the rounding of the slab test.

**Fix.** None has been tried.

**Test.** `system.usd_endless_work.Time.test_five_nested_instancers_of_minute_copies`, which is marked as expected to fail.

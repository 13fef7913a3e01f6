# A prototype in a library lost its light's blockers

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/prototype_library_loses_blockers`.

**How it showed.** The blocker stayed where the library was, or was dropped if the library was invisible. One in the set was carried off with an instanced lamp that named it.

**Found by.** An independent tester of pictures, who compared places in which to keep a prototype.

**Cause.** Whether blockers were carried, and whether they were visible, went by the prims above the light.

**Fix.** Each blocker is read in the space of the innermost prototype that has its own prim, and goes with the copies of that. Arnold's has no prim of its own, and stays in the world. A mesh light's blockers in an instance are no longer refused.

**Test.** `test_a_blocker_stands_where_its_own_prim_does_at_the_frame`, of `system.usd_organisation.Lamps`.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.

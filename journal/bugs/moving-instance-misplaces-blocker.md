# A moving instance's blocker ran ahead of its lamp

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/moving_instance_misplaces_its_blocker`.

**How it showed.** It stood where the copy was in the middle or at the end of the shutter, even in a sharp frame.

**Found by.** An independent tester of pictures, who compared assets with their instances.

**Cause.** It was placed by the middle key of its light's course.

**Fix.** `Filters.placed` takes each copy's transform at the frame's own time. The light's course has no part in it.

**Test.** `test_a_blocker_stands_where_its_own_prim_does_at_the_frame`, of `system.usd_organisation.Lamps`.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.

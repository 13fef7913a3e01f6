# Karma's albedo and Cryptomatte were refused

**Status:** fixed. **Kind:** false refusal. **Reproductions:** `public/karma_stock_layers_refused`.

**How it showed.** Houdini writes the albedo as the expression `CDA`, and the Cryptomatte of prims as the primvar `__name`. Both were refused, though Ferry has both layers. In the other direction, `ray:P`, which is the origin of a ray, was given the position of its hit.

**Found by.** A review of public files.

**Cause.** The table of sources lacked those forms, and dropped Karma's prefix `ray:` before it looked a name up.

**Fix.** The table has Karma's and Arnold's stock forms of the layers that Ferry has. The forms come from public notes of Houdini's exports and from arnold-usd's tests; neither program was run.

**Test.** `system.usd_variables.Options`.

**Attempts to break it.** An independent tester tried Karma's beauty with husk's usual options, its albedo and its depth, which were read. Expressions with the prefixes `unoccluded;` and `holdouts;` were refused by name.

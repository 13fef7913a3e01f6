# A ribbon of glass that glows is not white in a furnace

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** With an emission of 0.0001 it shows 2.2 under a white sky. With none it shows 1.

**Found by.** An independent tester of the fixes to pictures.

**Cause.** A curve that glows becomes triangles, and only true curves [are taken as strips](flat-glass-curves-are-dark.md). By the code, so it is for one that is displaced.

**Fix.** The material of a ribbon that becomes triangles says so (`SurfaceExtras::is_strip`), and its glass and its subsurface are then a strip's. That covers one that glows, is displaced, or crosses the border of a UDIM tile.
To make it `thin_walled` was simpler, but would have changed its shadow.

**Test.** `test_a_ribbon_of_glass_that_glows_faintly_is_white_in_a_furnace` and `test_a_ribbon_that_is_displaced_or_glows_looks_as_a_plain_one` of `system.usd_lost_light.LostLight`.

**Cost.** A material's extras have four more bytes. A scene that is already baked keeps its picture until it is baked again.

**Attempts to break it.** None yet by anyone but its author.

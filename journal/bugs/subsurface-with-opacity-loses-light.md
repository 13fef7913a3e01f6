# Subsurface with an opacity under one loses light

**Status:** open. **Kind:** wrong answer. **Reproductions:** `public/subsurface_with_opacity_loses_light`.

**How it showed.** A white ball of half opacity shows 0.78 under a sky of 1.

**Found by.** An independent reviewer of d44ac740 who tried public files and other renderers' bug reports.

**Cause.** From reading the code: a walk's rays are cut out by chance like any other, and so is the ray that returns to the point of entry. `shade_free_steps` drops a returning ray that meets nothing.

**Fix.** None has been tried.

**Test.** `system.usd_mixed_features.Surfaces.test_subsurface_with_an_opacity_loses_no_light`, which is marked as expected to fail.

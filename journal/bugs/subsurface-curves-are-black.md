# Curves with subsurface are black

**Status:** open. **Kind:** wrong answer. **Reproductions:** `public/subsurface_curves_are_black`.

**How it showed.** A cylinder shows 0.87, and a curve of its size 0.00.

**Found by.** An independent reviewer of d44ac740 who tried public files and other renderers' bug reports.

**Cause.** From reading the code: `traits_of` sets `passes_fibres` for every walk, so a walk meets no curve, not even the one that it entered, and `Shader::shade_free_steps` drops it.

**Fix.** None has been tried.

**Test.** `system.usd_mixed_features.Surfaces.test_a_curve_may_have_subsurface`, which is marked as expected to fail.

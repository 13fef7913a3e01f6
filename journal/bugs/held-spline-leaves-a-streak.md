# A spline's stepped key within the shutter leaves a streak

**Status:** open. **Kind:** wrong answer. **Reproductions:** `public/held_spline_leaves_a_streak`.

**How it showed.** 8% of a card is drawn where it never is. The same jump in time samples is refused.

**Found by.** An independent reviewer of d44ac740 who tried public files and other renderers' bug reports.

**Cause.** From reading the code: `Shutter.corners_of` lists time samples, and no knots of splines. `spans_for` takes the first count of spans whose three probes miss the jump.

**Fix.** None has been tried.

**Test.** `system.usd_changing_sizes.Geometry.test_a_held_spline_is_never_between_its_knots`, which is marked as expected to fail.

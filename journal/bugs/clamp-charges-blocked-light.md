# With a clamp, a sun that could not get in darkened a room

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/clamp-charges-blocked-light`.

**How it showed.** A sealed room that a clamp of 10 did not touch kept 0.64 of its light once a sun was put outside.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** The clamp was a budget for the whole path, and a shadow ray was charged to it even if it was then blocked.

**Fix.** Each contribution is clamped by itself, and a path carries no budget. A bound on the whole sample cannot be kept without this bias
as long as a shadow ray ends on another worker and never reports back, and results are merged by pixel. Fixed shares of the budget would dim light that
is far under the limit.

**Test.** `test_lighting_controls.Fireflies.test_a_sun_that_cannot_get_in_costs_a_clamped_room_no_light`, which was seen to fail without the
fix.

**Cost.** `clamp` now bounds each ray and not the sum of a sample, so the same value leaves somewhat brighter specks.

**Attempts to break it.** An independent review reran the script. The film's integers do not depend on the clamp, so they are no nearer to
overflowing. The changed test had lost its bound on a sample's sum, which was a promise. That assertion is back, and [a later
fix](clamp-does-not-bound-a-sample.md) keeps both promises.

# `objects` did not reach a shot's area lights

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `render/holdout-misses-area-lights`.

**How it showed.** With every object held out or hidden, the area lights still had light and alpha, and the name `lights` was refused. A
holdout kept the fog in front of it.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** Nothing asked the shot's rules about the object `lights`.

**Fix.** Its three settings apply to the area lights as to any object. A camera ray that ends on a holdout gives nothing, not even from the
fog.

**Test.** `test_linking.Objects.test_a_shots_area_lights_are_an_object_like_any_other` and `test_a_holdout_has_no_fog_in_front_of_it`, which
were seen to fail without the fix.

**Cost.** A shot that hides `*` now puts its area lights out, unless it shows `lights` again.

**Attempts to break it.** An independent review only reran the script, which holds.

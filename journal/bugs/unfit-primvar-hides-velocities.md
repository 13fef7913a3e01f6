# A primvar that did not fit hid sound velocities

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `blur/unfit_primvar_hides_velocities`.

**How it showed.** An empty `primvars:velocities` took the blur away, and one of text ended the bake. It came with 761aaaa0.

**Found by.** An independent tester of motion blur.

**Cause.** Any authored primvar was preferred.

**Fix.** `speeds_of` takes the first whose type, count and samples fit.

**Test.** `system.usd_idle_speeds.Speeds`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: A primvar of the wrong count, one of floats and a blocked one each left the blur of the velocities as it was.

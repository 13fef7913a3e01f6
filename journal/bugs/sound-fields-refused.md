# Two sound volumes were refused

**Status:** fixed. **Kind:** other broken promise. **Reproductions:** none.

**How it showed.** A file was called damaged if its velocity's prim had a scale of zero at the frame. A volume whose only field is named `vx` had no density.

**Found by.** An independent tester of motion blur.

**Cause.** OpenVDB throws at a transform with no inverse. Any field with such a name was taken for a part of a velocity.

**Fix.** A field that is scaled to nothing is empty, and a lone field is no part of a velocity.

**Test.** `system.usd_idle_speeds.Fields`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: Lone fields named `vel_y` and `vz` rendered as the density, and a lone `v` is refused by name; the scale of zero was not tried.

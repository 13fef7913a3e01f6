# Speeds with no samples froze an instancer

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `blur/unsampled_velocities_freeze_an_instancer`.

**How it showed.** Instances whose scales have samples at frames 1 and 10 kept those of frame 1, beside zero velocities. It came with 761aaaa0.

**Found by.** An independent tester of motion blur.

**Cause.** Speeds that USD ignores were given to it as samples, and with any speeds it holds all the other poses.

**Fix.** Those speeds carry a second instancer that has no pose, and the two are combined.

**Test.** `system.usd_idle_speeds.Speeds`.

**Cost.** USD computes such an instancer twice.

**Attempts to break it.** An independent tester reports: Unsampled zero velocities, angular velocities and accelerations left an instancer's sampled scales and orientations as they were.

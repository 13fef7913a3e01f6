# One sample's indirect light may add more than `clamp`

**Status:** open. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** `clamp` was promised to be the most that one sample's indirect light may add. In a glowing box with 7 bounces and a clamp
of 0.1, a sample now adds up to 1.2. The bound is twice the clamp for each indirect bounce, or three times in fog.

**Cause.** [The fix of a worse bug](clamp-charges-blocked-light.md) clamps each contribution by itself.

**Fix.** Nothing was built. A path that does not hear whether its shadow rays arrived must either charge those that were blocked, which was
that bug, or give each a fixed share, which dims samples that are far under the limit. Both promises can be kept only if a sample's
contributions meet. What is left to try is to send a clamped shot's indirect light home by sample and not by pixel, and to scale it there once
the sample's credit is back. That changes the results on the wire, and costs a home a set of sums for each path in flight.

**Test.** `test_lighting_controls.Fireflies.test_a_clamp_limits_the_sum_of_a_samples_indirect_light`, which is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.

# In a sharp frame, a small curve has only the vectors of its axis

**Status:** open. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** On a stage with no shutter, a tube of 16 pixels across rolls by 60 degrees a frame. Its vectors are zero, and with a shutter they reach 4 pixels. The error is the radius times the turn or the growth, so hair does not show it.

**Found by.** An independent tester of the fixes to pictures.

**Cause.** A curve's own vectors are those of its axis, and only an instance adds those of a turn. A curve of under 2,048 points that moves [is no longer made an instance](motion-layer-changes-last-bits.md) for them.

**Fix.** None yet. As an instance it would change the last bits of the other layers again, unless every still made it one too, and a curve's keys have no room for a turn. Until then, give the stage's camera a shutter, and the shot a `shutter` of 0.

**Test.** `system.usd_sharp_vectors.SharpVectors.test_a_thick_curve_that_rolls`, marked as expected to fail.

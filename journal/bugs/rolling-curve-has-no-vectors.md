# In a sharp frame, a small curve has only the vectors of its axis

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** On a stage with no shutter, a tube of 16 pixels across rolls by 60 degrees a frame. Its vectors are zero, and with a shutter they reach 4 pixels. The error is the radius times the turn or the growth, so hair does not show it.

**Found by.** An independent tester of the fixes to pictures.

**Cause.** A curve's own vectors are those of its axis, and only an instance adds those of a turn. A curve of under 2,048 points that moves [is no longer made an instance](motion-layer-changes-last-bits.md) for them.

**Fix.** A point on a curve's surface now moves with its whole cross-section (`StoredSegment::velocity`). The two keys already show how the axis tilts and how the radius changes, so a drift now also
grows the radius at its second key. They cannot show a roll about the axis. So each segment that drifts has its pace of rolling, as a half float, in a new last section of the region. The baker's
segment had two spare bytes for it, so no curve's name changes, and the layer still changes no bit of any other.

Two other ways were weighed. To make the curve an instance would change the last bits of the other layers again. A direction across the curve at each key, as ribbons have, would take twice the room, and could not tell a roll of over half a turn.

The same fix gives vectors to a curve that swells by its widths or that tilts as it bends, with a shutter too. A tube stays round, so under a shear it takes the mean roll and growth of its cross-section.

**Test.** In `system.usd_sharp_vectors.SharpVectors`: `test_a_thick_curve_that_rolls`, `test_every_form_of_curve_that_rolls_tumbles_or_swells` and `test_a_curve_that_swells_by_its_widths`. All three were seen to fail without the fix.

**Cost.** Two bytes a point, in a region that has a rolling curve.

**Attempts to break it.** A tester who had not written the fix rolled a thick curve backward, by 0.01 degrees a frame, under mirrors along and across its axis, and inside a turned instance. With `closest_motion`, each had the vectors of a stage with a shutter, to 0.0001 pixels. Nothing broke.

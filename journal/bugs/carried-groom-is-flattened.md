# A groom that travelled as a whole had strands of the wrong thickness

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `known/moving_groom_changes_thickness`.

**How it showed.** Under an uneven scale, a groom of 2,048 points covered half as much of the view once its place was animated. A groom of any size did so if it moved while the shutter was open.

**Found by.** It was among the README's known issues, and an independent tester reproduced it.

**Cause.** Such a prim is baked as an instance. Its whole transform went to the instance, which flattens tubes, and a plain prim's leaves them round.

**Fix.** `stretch_in` splits the transform. The stretch is baked into the curves, and the instance only turns, moves and scales evenly. The stretch is rounded to 12 bits, so the curves stay the same from frame to frame.

**Test.** `test_a_groom_is_as_thick_if_it_travels`, of `system.usd_organisation.Assets`.

**Cost.** A groom whose uneven scale is animated is baked for each frame. The stage's own instances still flatten curves, as the manual says: each stretch would need a copy of the prototype.

**Attempts to break it.** An independent tester reports: A groom of 2,100 points under mirrored, uneven scales and a turn covered the same whether or not its place was animated.

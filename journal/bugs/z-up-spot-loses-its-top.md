# A Z-up stage's spot lost its own top

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A shot gave barn doors to a spot that its Z-up stage had turned about y alone. The doors stood a quarter turn from the spot's own top. No release had this.

**Found by.** A tester of the fix for [Z-up stages](z-up-stage-has-y-up-defaults.md).

**Cause.** An `up` of +y was taken to mean that a light had no top of its own, and was replaced by the scene's axis. That spot's own top is +y.

**Fix.** A new spot, and a pbrt file's, get the axis as their `up` when they are made. A change to a spot no longer settles its `up`, also where the spot is stretched into a mesh.

**Test.** `system.usd_up_axis.UpAxis.test_a_stages_spot_keeps_its_own_top`, which was seen to fail without the fix.

**Cost.** A spot in a Z-up pbrt scene that an earlier release baked keeps +y as its top, as it did in that release.

**Attempts to break it.** An independent tester gave doors to spots, points and rectangles in four poses, and rendered each stage as Y-up and as Z-up. The pictures agreed. A disk or a cylinder has no top of its own, so its doors follow the axis, as the manual says.

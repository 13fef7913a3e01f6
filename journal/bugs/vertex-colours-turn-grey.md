# USD's vertex colours turned grey at a distance and in bounce light

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A dense grid whose vertices averaged (0.05, 0.15, 0.025) showed (0.37, 0.38, 0.05) when it was 8 pixels wide. Its bounce light had nine times the red, at any size.

**Found by.** An independent tester of the importers and the picture, on the real program.

**Cause.** Vertex colours travel as coordinates into a ramp, which was a texture like any other. A footprint that spanned many triangles read a coarse level, whose texels tend to a half.

**Fix.** Each channel has a ramp of its own, which depends on one coordinate. A footprint has no area there, so the finest level is always read.

**Test.** `system.usd_geometry`'s `test_display_colours_at_points_keep_their_mean_when_a_pixel_covers_many`, which was seen to fail without the fix.

**Cost.** Such a material makes three lookups, and not two. Its stage gets a new id.

**Attempts to break it.** An independent tester gave a grid random colours at its vertices, corners and faces, subdivided it, and read them through a material. At 4 by 2
pixels each mean was within 0.01 of the truth, and in ACEScg within 0.01 of a close view.

# Of two detailed places that are very far apart, one loses its detail

**Status:** open. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** With one ball of radius 1 at zero and another at (500,000, 4,000,000), the far one is rounded to steps of a quarter, and loses over a third of its triangles.
Nothing is said. It takes detail that is about a million times smaller than its distance from the origin.

**Cause.** All of a scene's positions are floats about one origin.

**Fix.** [Moving the origin](stray-spoils-far-scene.md) mends a scene with one such place, and no origin serves two. The camera may not choose it, since files that differ only
in their cameras share their blobs. A refusal by the share of triangles that are rounded away was considered, but would refuse a fine prop far in the background, whose picture is right.
Left to try are an origin for each region, and failing a frame whose camera rays meet rounding that is larger than a pixel.

**Test.** `system.bake.FarPlaces.test_two_balls_that_are_far_apart_keep_their_triangles`, which is marked as expected to fail.

**Cost.** None yet.

**Attempts to break it.** None yet.

# One triangle near zero spoiled a scene that lay far from it

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A ball at (500,000, 4,000,000), as in a map's coordinates, became a stack of steps once one triangle lay at zero. 38% of the triangles were lost, with no warning.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** The origin about which positions are rounded to floats was chosen by the scene's bounds alone. Those reached to zero, so it stayed there.

**Fix.** If rounding about zero would spoil over half of the triangles, and keep under a hundredth of them well, the origin is put among the spoiled ones. [Two
detailed places that are far apart](two-far-places-lose-detail.md) took another fix.

**Test.** `bake.Baker.KeepsTheDetailOfAFarSceneThatHasAStrayNearZero`, which was seen to fail without the fix. The ball's picture is now the same with the triangle as without, and a
farm baked such a PLY file to the id that `ferry bake` gives.

**Cost.** Such a scene has a new id, and its strays are rounded in its place. A push's summaries are `FerrySv3`, which changes the kernel probe. They never outlive a build.

**Attempts to break it.** An independent review put instanced detail near zero, beside a far mesh. Instanced triangles were never counted as kept well, so the origin left
them even if they were nearly half of the scene. A prototype now counts so if all its instances are much nearer to zero (`KeepsTheDetailOfManyInstancedTrianglesNearZeroToo`,
which was seen to fail without that).

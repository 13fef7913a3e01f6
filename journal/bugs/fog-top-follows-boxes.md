# The fog's default top is too high over a turned instance

**Status:** open. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** A random scene whose fog had no `height` was a third brighter with its instances written out as meshes.

**Found by.** An independent tester of the importers and the picture.

**Cause.** The default is the top of the scene's bounds. Those hold an instance as the box around its prototype's turned box, which can be well above its highest
point. With an `up` that is not along an axis, the top is likewise that of a corner of the scene's box.

**Fix.** In part. The survey keeps how far each prototype reaches in 26 directions (`bake/bevelled_box.h`). Those bound a turned instance much more closely than its box
does, and the index's bounds are trimmed to them. They still hold every point, so the top is never too low, and never higher than it was. They are maxima, so they do
not depend on the order of the meshes or on who read them. A turned box is now exact. A turned ball is up to 13% of its radius too high, where it was up to 73%.

**What is left.** That 13%, or more for a thin shape that lies aslant in its own prototype, and a slanted `up`. An exact top needs each prototype's convex hull, which can be as large as its mesh, or
another reading of its files for the instances that may be highest. A slanted `up` also needs more than a box in the index, which would change the id of every scene.
Neither was built. A shot that gives `height` or `falloff` is not affected.

**Test.** In `system.fog.SingleScattering`, `test_its_default_top_is_the_same_whether_or_not_a_mesh_is_instanced` and `test_its_default_top_holds_a_turned_instance_closely`
fail without the fix. `test_its_default_top_is_exact_however_a_ball_or_up_is_turned` shows what is left, and is marked as expected to fail.

**Cost.** A scene gets a new id if the box of a turned instance was its outermost thing on some side. Only its index changes, and `ferry info` gives the closer bounds.
A bake keeps 208 more bytes for each prototype, and takes 26 sums at each corner of a prototype's triangles.

**Attempts to break it.** An independent tester read the change, and compared 30 cubes and balls with their flat twins on the real program. They were turned, moved, mirrored, and scaled by 0.01 to 2 along each axis. No top was too low,
the cubes' were exact, and the balls' were at most 0.12 too high. It tried no nested or moving instance, and no farm.

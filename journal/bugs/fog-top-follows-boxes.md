# The fog's default top is too high over a turned instance

**Status:** open. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A random scene whose fog had no `height` was a third brighter with its instances written out as meshes.

**Found by.** An independent tester of the importers and the picture.

**Cause.** The default is the top of the scene's bounds. Those hold an instance as the box around its prototype's turned box, which can be well above its highest
point. With an `up` that is not along an axis, the top is likewise that of a corner of the scene's box.

**Fix.** None has been built. A frame has only the index to go by, so the bake would have to keep a convex hull for each prototype and store the hull of their instances.
That changes the summaries of a bake on a farm, the index, and the id of every scene. A shot that gives `height` is not affected.

**Test.** `system.fog.SingleScattering.test_its_default_top_is_the_same_whether_or_not_a_mesh_is_instanced`, which is marked as expected to fail.

**Cost.** None yet.

**Attempts to break it.** None yet.

# Skin turned dark once its asset was instanced

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/instanced_skin_is_darker`.

**How it showed.** A body with an open mesh under its skin showed 0.98 as a reference, and 0.30 as an instance.

**Found by.** An independent tester of pictures, who compared assets with their instances.

**Cause.** A walk was bounded by every surface of its object, and all the meshes of an instance, or of a point instancer, are one object.

**Fix.** A walk remembers `Surfaces::body`, which in an instance is that instance and the name of the mesh in its prototype. The importers give a name, which is not listed, to each such mesh that has several materials, and USD's also to one with subsurface. The others go by their materials, which serves a shot's subsurface and scenes that were baked earlier.

**Test.** `test_only_its_own_mesh_bounds_a_walk` and `test_the_same_holds_for_a_shots_subsurface`, of `system.usd_organisation.Assets`. The kernel probe has an instance with a lining.

**Cost.** A hash where a walk meets a surface of an instance. Each named mesh has its own record of its materials, and its triangles have new ids. Two meshes of one prototype that share a material are still one body if only a shot gives them subsurface.

**Attempts to break it.** An independent tester reports: A sphere of skin around a black one looked the same as a reference, an instance, a nest and a point instancer.

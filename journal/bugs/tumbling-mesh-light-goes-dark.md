# A mesh light in a group went dark as it turned about two axes

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/tumbling_mesh_light_goes_dark`.

**How it showed.** The camera saw from 0.34 to 0.71 of its light.

**Found by.** An independent tester of pictures, who compared mesh lights in and out of groups.

**Cause.** The surface and the light each fit a course to their keys, about different pivots, and so part between the keys. The surface then hid and shaded its own light.

**Fix.** The importer measures how far the two courses part, and gives the light twice that as its `slack`, which widens its margin as a baked emitter's does. One pivot for both would not do: in a nest the surface follows a product of courses.

**Test.** `test_it_stays_on_its_surface_as_that_tumbles`, of `system.usd_organisation.MeshLights`.

**Cost.** Four bytes for each triangle of a shot's lights. What lies within the slack of a moving light does not shade it.

**Attempts to break it.** An independent tester reports: It no longer goes dark, but a double-sided one lit its own surface and was up to 38% too bright, which is now fixed (tumbling-light-lights-itself).

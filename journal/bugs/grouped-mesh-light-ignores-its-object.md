# A mesh light in a group ignored what was said of its object

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/hidden_mesh_light_still_shines`.

**How it showed.** With `"visible": false` it stayed in view and lit the scene. `visible_to_camera` and `emitters` missed it too.

**Found by.** An independent tester of pictures, who compared mesh lights in and out of groups.

**Cause.** A mesh light with any control is a light of the shot, and nothing tied that to the surface that it lies on.

**Fix.** The light names its `object`. It takes that object's visibility and its item of `emitters`, and its samples carry the object as those of a baked glow do. A ray that goes through a clear light keeps its sight, where it became a refraction. Baking a light whose only control is a group as a glow would have left links, shaping and blockers as they were, and broken shots that name the light.

**Test.** `test_it_obeys_what_a_shot_says_of_its_object`, of `system.usd_organisation.MeshLights`.

**Cost.** 16 bytes for each area light. Such a light is no longer a part of the object `lights`. A scene that was baked earlier has to be baked again to gain this.

**Attempts to break it.** An independent tester reports: `visible`, `visible_to_camera` and `holdout` on an instanced mesh light did the same with and without a group.

# A light group changed how much a mesh light gave

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/mesh_light_changes_with_its_group`.

**How it showed.** In a group, a sign with an opacity of 0 shone in full, a thin wall lost its back, and inherited primvars of visibility were ignored.

**Found by.** An independent tester of pictures, who compared mesh lights in and out of groups.

**Cause.** `as_light` took nothing but a tint from the surface, and the light [did not know its object](grouped-mesh-light-ignores-its-object.md).

**Fix.** The light has its surface's sides and its `opacity`. That scales what it gives, and the camera sees the light only where it meets the surface, so alpha is right too. The primvars act through the object.

**Test.** `test_it_keeps_what_its_surface_and_its_primvars_say`, of `system.usd_organisation.MeshLights`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: A double-sided mesh light with an opacity of 0.4 and a tinting glow gave the same light in a group and out of it, and as a mirrored instance, a nest and a point instancer.

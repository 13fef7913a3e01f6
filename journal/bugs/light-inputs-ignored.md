# A USD light's connections, and the glow of a mesh light's material, were ignored

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** A light whose intensity was connected to a rig's input had the default of 1. A mesh light with a red emissive material gave white
light. The colour and distance of shadows, and a profile's `angleScale`, were dropped. None had a warning.

**Found by.** An independent reviewer, in an attempt to break [another fix](lights-changed-in-silence.md).

**Cause.** A light's attributes were read as plain values, and `light:materialSyncMode` was not read.

**Fix.** A light's inputs follow their connections, as a shader's do. In the mode `materialGlowTintsLight`, which is a mesh light's default, its
material's emission multiplies it, if there is any. The rest get warnings, and so does a shader that is connected to a light.

**Test.** `test_an_input_has_the_value_that_it_is_connected_to` and `test_the_glow_of_its_material_tints_a_mesh_light` of `system.usd_shots.Lights`,
and `test_by_an_input_that_their_light_is_connected_to` of `system.usd_omissions.InstancesThatDiffer`. All were seen to fail without the fix.

**Cost.** Stages with lights in prototypes have new ids.

**Attempts to break it.** An independent review connected three of a light's inputs to ones that are animated, of other types, without a value, missing, or in a loop.
The last three leave the light's own value. A string, or a colour for a radius, is refused with exit 2.

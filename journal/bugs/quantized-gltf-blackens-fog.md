# Fog over an animated, quantized glTF mesh gave a black frame

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `break-pictures/quantized_gltf_blackens_fog`.

**How it showed.** The mean was 0, for 0.278.

**Found by.** An independent tester of the importers' fixes.

**Cause.** The roster took an accessor's `min` and `max` as they are stored, and left out the transforms of GPU instances.

**Fix.** It applies both.

**Test.** `system.gltf_bystanders.Bystanders.test_the_fog_is_the_same_over_quantized_positions`.

**Cost.** An animated node's instances are read once more.

**Attempts to break it.** An independent tester reports: Three of Blender's animations (skinned, morphed, instanced) had the same fog after gltfpack had quantized them.

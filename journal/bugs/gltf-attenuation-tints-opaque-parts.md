# glTF's attenuation tinted the opaque and the metal parts of a material

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Where a transmission texture was black, as on a bottle's label, a white surface showed (0.13, 0.52, 0.13).

**Found by.** An independent tester of scenes.

**Cause.** The tint was multiplied into the base colour, which all layers share.

**Fix.** Unless the material is all glass, its layers get colours of their own, with the same texture and vertex colours, and only the glass's is tinted.

**Test.** `test_a_label_and_a_cap_keep_their_colour`, of `system.gltf_glass.Glass`. `GltfMaterial.GlassIsASheetUnlessItHasAVolume` expected a tinted metal, and now expects a white one.

**Cost.** Two more lookups for such a material. A shot changes its metal and its glass by `metal_color` and `glass_color`, and no longer by `base_color`.

**Attempts to break it.** An independent tester reports: With a transmission of 0 the attenuation changed nothing; with 0.5, and with a metalness of 0.5 too, it tinted just the glass's share.

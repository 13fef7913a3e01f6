# A shape had its own uv only for its material's first set

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `clients/uv_layer_is_zero_on_shapes_whose_material_names_another_set`.

**How it showed.** On a sphere, a cube or points whose material read `map1`, the layer `uv` was all zeros. An image of a material's second set showed one texel for the same reason.

**Found by.** An independent tester of the clients.

**Cause.** A shape's own uv filled only the first slot. The layer's set came second, or went into the table.

**Fix.** They fill every slot that is a set of uv which the prim lacks.

**Test.** `test_usd_data_layers.Primvars.test_a_shape_has_its_own_uv_whatever_set_its_material_reads`.

**Cost.** A shape whose material has two sets changes its picture.

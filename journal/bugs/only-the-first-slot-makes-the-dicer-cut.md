# A subdivision surface was too coarse for all but its first primvar

**Status:** fixed. **Kind:** wrong picture. **Reproductions:** `clients/tabled_primvar_is_coarse_on_a_subdivision_surface`.

**How it showed.** `--bake-layers uv` halved a smooth spot of vertex colour on a flat sheet. With no layer, a blue spot was just as coarse, since blue is in the second slot.

**Found by.** An independent tester of the clients.

**Cause.** The dicer cut an edge where the first slot strayed from a line, and looked at no other.

**Fix.** It goes by the slot that strays most.

**Test.** `test_usd_data_layers.Primvars.test_a_subdivision_surface_is_cut_finely_enough_for_all_its_primvars`.

**Cost.** Such meshes have more triangles, and so new ids. A wavy sheet of 10,000 faces with a smooth colour went from 20,000 triangles to 37,400. With uv and random colours it went from 20,000 to the 221,000 that it always had without uv.

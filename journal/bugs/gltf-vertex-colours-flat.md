# glTF's vertex colours were one to a triangle

**Status:** fixed for materials with no texture. **Kind:** wrong answer.

**How it showed.** A painted mesh from Blender came out in flat facets, and later was refused, though its export to USD was smooth.

**Cause.** glTF's importer pointed each triangle at one texel of a palette, which needs only one set of UVs.

**Fix.** A material that leaves both sets free takes the ramps that USD's importer uses. With a texture there is one set for three channels, so such colours are still refused if they vary.

**Test.** `system.gltf_vertex_colors`.

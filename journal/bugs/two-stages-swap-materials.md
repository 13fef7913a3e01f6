# `ferry bake a.usda b.usda` gave the second file the first's bindings

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/bake_of_two_stages_swaps_materials`.

**How it showed.** Two stages swapped a red and a blue glass. The bake was not refused, and the second shot had the first's colours.

**Found by.** A review of the design, and an independent tester of pictures.

**Cause.** The digest listed a mesh's members by hand, and left out the material's name, by which a glass's absorption goes. It also left out an instance's object and its later keys.

**Fix.** The digest has those. The hashes of a mesh, a material, strands, voxels and an image's use each bind every member of the record, so a new one stops the build.

**Test.** `usd_identity.OtherFiles`, and `SceneDigest.CoversAllOfAnInstanceWhateverItsIdDoes`.

**Cost.** Files that differ only in a material's name can no longer be baked together.

**Attempts to break it.** An independent tester of shots and names tried the fixes of that area together, not this one alone. Six of the nine finds are fixed.

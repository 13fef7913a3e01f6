# glTF's diffuse transmission darkened the metal of the same material

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `render/translucency-darkens-metal`.

**How it showed.** White metal in a material with a diffuse transmission of 0.5 reflected 0.498.

**Found by.** The independent review of 50a9a74 that covered the renderer.

**Cause.** The importer took the share from the base colour, which is also the metal's and the glass's.

**Fix.** Diffuse reflection has a weight of its own.

**Test.** `import.GltfMaterial` checks that the base colour is whole. The script was seen to fail without the fix.

**Cost.** A material is 8 bytes longer in a region. Scenes must be pushed again.

**Attempts to break it.** An independent review reran the script, which holds. The changed test checks one value more than before.

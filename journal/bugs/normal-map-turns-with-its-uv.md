# A normal map under a texture transform was lit from the wrong side

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its tests.

**How it showed.** In USD and glTF, a rotation or a mirroring of a normal map's coordinates turned its normals too. Against Cycles the mean error was 0.79 of the mean, and 0.02 with no transform.

**Found by.** An independent tester of the importers and the renderer, on the real program.

**Cause.** The tangents were those of the transformed coordinates, which is right only for a bump. MaterialX and Cycles take the mesh's own.

**Fix.** A binding may say that its frame is the mesh's uv, and which way v runs. The importers say so if the transform is more than a positive scale and an offset.

**Test.** `test_a_normal_map_keeps_to_the_meshs_tangents_when_its_image_is_turned`, in `system.gltf` and `system.usd_materials`, which were seen to fail without the fix, and
`KernelProbe.ShowsEveryFrameOfANormalMap`.

**Cost.** Two bits of a binding that had to be zero now have a meaning, and the probe has changed. Such a scene must be baked again to be mended, and an earlier version then
refuses it. Other scenes keep their ids. A glTF viewer that derives tangents from the transformed coordinates now differs from Ferry.

**Attempts to break it.** An independent tester gave a constant normal map in USD eight transforms: turned, mirrored, stretched and with a scale of zero. Each gave the
normal that no transform gives, and a farm gave the same bits. The change for glTF was only read.

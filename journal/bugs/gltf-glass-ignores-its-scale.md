# glTF's glass absorbed as if its node had no scale

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** A cube that leaves (0.9, 0.5, 0.2) of the light was black once it was stated in millimetres under a scale of 0.001, and clear under one of 100.

**Found by.** An independent tester of scenes.

**Cause.** `thicknessFactor` is in the mesh's space, and `attenuationDistance` in the world's. The two were divided as they stood.

**Fix.** Such a material is read once for each size that its meshes have, by their nodes, their skins and their GPU instances. Sizes are rounded to six bits, so that copies still share a mesh.

**Test.** `system.gltf_glass.Glass`.

**Cost.** A mesh of absorbing glass is stored up to 32 times for each doubling of size among its copies, and is baked again if it grows. The GPU instances of one node share their mean size. It is still a tint, and not true absorption.

**Attempts to break it.** An independent tester reports: A mirrored scale, nested scales and a keyed scale each gave the tint of their size, and a scale of zero rendered.

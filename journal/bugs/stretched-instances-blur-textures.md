# An instance that was stretched or sheared had blurred textures

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** Random scenes were rendered with their meshes as instances, and with the transforms baked in. A ball that was squashed to a twentieth of
its width kept a quarter of its texture's contrast as an instance.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** The gradients of the texture coordinates were taken into the world as normals are. Under an uneven scale that tips them out of the surface and
lengthens them, so that a coarser level was read.

**Fix.** They are put back into the surface. An instance that is only turned and scaled evenly keeps its bits, and so does the harbor.

**Test.** `test_instanced_shading.Stretched`, which was seen to fail without the fix.

**Cost.** Such instances read finer pages. The kernel probe has changed.

**Attempts to break it.** An independent review gave a ball 18 random stretches, mirrored and up to 600 to 1, with a colour map, a normal map or anisotropy.
As an instance and baked in, its albedo, normal and light agreed to 0.02 in all but at most one pixel in 2,000.

# A USD mesh with a skeleton or a blend shape lost its normals

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** A rigged crate from Blender was shaded like a ball, with no warning. So was any posed mesh with hard edges or normals of its own,
unless it was subdivided.

**Cause.** The translator skinned only points, and gave a posed mesh smooth normals in place of its own.

**Fix.** `pose_normals` finds the matrix that USD's skinning applies at each point, and turns the mesh's own normals by it. A blend shape turns them
as it turns the surface there. Its `normalOffsets` are not read.

**Test.** `test_a_posed_mesh_keeps_its_own_normals` of `system.usd_omissions.InstancesThatDiffer`, which was seen to fail without the fix.

The last assertion of `test_a_skeleton_poses_its_mesh_after_the_blend_shapes` had required that the normals be lost. It now requires that they be kept.

**Cost.** Such a mesh is skinned five times, and its stage has a new id.

**Attempts to break it.** None yet.

# A USD mesh with a skeleton or a blend shape lost its normals

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** none.

**How it showed.** A rigged crate from Blender was shaded like a ball, with no warning. So was any posed mesh with hard edges or normals of its own,
unless it was subdivided.

**Found by.** An independent reviewer, in an attempt to break [another fix](shapes-ignore-skeletons.md).

**Cause.** The translator skinned only points, and gave a posed mesh smooth normals in place of its own.

**Fix.** `pose_normals` finds the matrix that USD's skinning applies at each point, and turns the mesh's own normals by it. A blend shape turns them
as it turns the surface there, unless the shapes in use have `normalOffsets`.

**Test.** `test_a_posed_mesh_keeps_its_own_normals` of `system.usd_omissions.InstancesThatDiffer`, which was seen to fail without the fix.

The last assertion of `test_a_skeleton_poses_its_mesh_after_the_blend_shapes` had required that the normals be lost. It now requires that they be kept.

**Cost.** Such a mesh is skinned five times, and its stage has a new id.

**Attempts to break it.** An independent review compared four rigs with what Pixar's `BakeSkinning` makes of them: rigid, linear and dual-quaternion, with normals at points
and at corners, an uneven scale and a bind transform. The rigid one agreed to 2e-7, and no other normal differed by more than 0.03. The changed assertion is as tight as before,
and no longer passes for a mesh that has lost its normals. A later review found that `normalOffsets` were ignored in silence. They are read now
(`test_a_blend_shape_moves_normals_by_its_own_offsets` of `system.usd_geometry`, which was seen to fail without that).

Another mixed a shape that has them with one that has none. A weight of 0.01 on the first undid the second's turn of 45 degrees. Each shape now counts in its own way
(`test_a_blend_shape_without_such_offsets_still_turns_normals_beside_one_that_has_them`, which was seen to fail without that).

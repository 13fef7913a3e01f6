# A rigged shape, and a reset transform in an instance, were misplaced

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `import/shapes-ignore-skeletons`.

**How it showed.** A cube that was bound to a joint stood still. A prim with `!resetXformStack!` moved with its instance.

**Found by.** The independent review of 50a9a74 that covered the importers.

**Cause.** Only points were skinned, and a reset went back only to the prototype's space.

**Fix.** A prim with no points takes USD's skinned transform. A reset undoes the transforms of the instances that it is in, each of which gets a
prototype of its own.

**Test.** `test_a_shape_follows_its_joint` and `test_by_a_part_that_resets_its_transforms` of `system.usd_omissions.InstancesThatDiffer`, which was
seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review compared a rigged crate and a shape key, as Blender 4.5 exports them, with Cycles. The shapes agreed,
but [their normals were lost](posed-meshes-lose-normals.md). A rig that is scaled to nothing draws nothing. A reset within an instance that is scaled
to nothing is refused, and named.

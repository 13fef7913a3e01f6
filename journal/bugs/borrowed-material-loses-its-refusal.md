# A material that was borrowed from an instance lost its refusal

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `tests/system/usd/test_usd_sharing.py`.

**How it showed.** After an edit, a push of a stage with `--allow` gave another scene than a bake. It counted two places of a refused material where the bake counted three, and that count is in the index.

**Found by.** An independent tester's random edits, which took it for a stale memo. The memos only changed which assistant read which unit, and a bake with another number of cores could differ in the same way.

**Cause.** A mesh was bound to a material inside an instance. An assistant first met that material in the instance's prototype, and handed the instance back for the refusal. The translator already knew the prototype from another instance,
and read nothing. The assistant then had the material at hand for the mesh, so nobody refused it at that path. The other instance was still refused, so no stage passed that should have been stopped.

**Fix.** When an assistant hands back a prim that may have prototypes, it forgets the materials that were in trouble.

**Test.** `system.usd_sharing.Sharing`, whose case of a borrowed material was seen to fail without the fix.

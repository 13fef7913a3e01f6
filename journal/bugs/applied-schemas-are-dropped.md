# Applied schemas that change a picture are dropped

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `public/back_plate_dropped`, `department/hair_deform_is_ignored`.

**How it showed.** A camera's back plate was not drawn, and a groom with `HoudiniHairDeformAPI` stayed behind as its skin moved. Both exited 0. So did Houdini's schemas for APEX rigs.

**Found by.** A trial against USD's own definitions, and a lighting department's trial.

**Cause.** Of all applied schemas, only those with "Procedural" in their names were refused.

**Fix.** A back plate is refused if the camera in use sees it. A schema of Houdini's is refused unless it is known to be harmless, and any other host's if its name says that it makes or moves geometry.
`--allow` takes the schema's name. See [the decision](../unread-inputs-and-schemas.md).

**Test.** `system.usd_schemas.OfHosts`, which fails on 98a71f27.

**Cost.** A schema that a later Houdini adds for its editors will need `--allow` until it is listed.

**Attempts to break it.** An independent tester applied fourteen hosts' schemas to a mesh, and a deformer to a group, an untyped prim and an instance. None was dropped, and `--allow` took a multiple-apply schema by its name. A studio's own schema with a word such as "Crowd" in its name is refused. Eleven stages with back plates, on the camera in use, on another and in an instance, were refused just where a plate would be seen.

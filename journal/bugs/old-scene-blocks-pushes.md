# A scene of another version blocked pushes, even its own

**Status:** fixed. **Kind:** hang. **Reproductions:** `coordinator/old-scene-blocks-pushes`, `operator/old-scene-blocks-its-rebake`.

**How it showed.** With a scene whose index could not be read, no scene with a later id was ever held, and a push under
its name exited 2. Nothing was collected, and the doctor called its regions lost.

**Found by.** The independent reviews of 50a9a74 that covered the coordinator and the operator's tools.

**Cause.** `BlobSync::list_next_scene` tried the first unlisted scene for ever. `SceneLibrary::load_last_version` gave
the failure of a mere hint to the push. The leader held every blob until it had read every index.

**Fix.** A worker rests a scene that it cannot list, and goes on to the next. The leader marks a scene whose index has
another tag. It then plans and holds only the index and images, and `ferry scenes`, the doctor and a submit say to push
it again. A push does without the hint.

**Test.** `system.upgrade.LaterVersion` (`test_a_new_format_of_index_costs_only_a_push_of_each_scene`), which never ended without the fix.

**Cost.** Such a scene's regions and textures are collected after `--keep-unused`. To go back later than that, push it
again.

**Attempts to break it.** An independent review reran `coordinator/old-scene-blocks-pushes`, which holds. After an
upgrade from 50a9a74 with TLS, an artist pushed again under an old name, and old scenes were removed and collected.

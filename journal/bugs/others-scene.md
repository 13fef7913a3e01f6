# An artist could rename and remove another's scene

**Status:** fixed. **Kind:** security. **Reproductions:** `security/others-scene`.

**How it showed.** Ann gave a name of hers to Bob's older version, and removed that name. The scene was removed, and Bob could not refine
his job.

**Found by.** The independent review of 50a9a74 that covered security.

**Cause.** Any push renamed the scene, and any removal of a last name removed it.

**Fix.** A scene keeps its name when another artist pushes it, and is marked as shared. An artist's removal takes only the name from such a
scene. The name and these marks are in a small record of their own, so no push or removal rewrites the placement, which is what
`security/etcd-history` used.

**Test.** In `tests/system/jobs/test_scene_names.py`, `OthersScenes.test_an_artist_can_neither_rename_nor_remove_what_another_has_pushed`. It was
seen to fail without the fix.

**Cost.** etcd has a new record, `standing/ID`. Without one, the scene's own record is read as before. A shared scene that loses its last
name stays for a day, unless an operator removes it.

**Attempts to break it.** An independent review reran the reproduction, which held. It found another way: Bob's submit of a file was not pushed if Ann
had pushed the same scene, so her removal still took it from him. Such a submit is now pushed.
`OthersScenes.test_an_artist_cannot_remove_a_scene_that_another_has_submitted_from_a_file` was seen to fail without that.

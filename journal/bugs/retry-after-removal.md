# A retry could not find its job once the scene was removed

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `promises/retry-after-removal`.

**How it showed.** A task with a fixed key and a scene's id exited 2 on its retry after `ferry remove`, though its job and image were there.

**Found by.** The independent review of 50a9a74 that covered the promises.

**Cause.** The client asks for the scene before it sends the key, and the leader hid a removed scene.

**Fix.** The leader describes by its id a removed scene that jobs still keep, and refuses only a new job on it. A request that gives the
removed name finds its job too.

**Test.** In `tests/system/jobs/test_scene_names.py`, `RequestKeys.test_a_key_finds_its_job_after_the_scene_is_removed`. It was seen to fail
without the fix.

**Cost.** `GET /v1/scenes/ID` answers 200, with `removed`, where it answered 404.

**Attempts to break it.** An independent review reran the reproduction, which held. Another found that `ferry submit NAME` still exited 2 on such a retry. It now
reads the scene of the latest job that gave the name, and sends the name, which the farm takes only for a retry.
`RequestKeys.test_a_removed_name_serves_a_retry_and_no_new_job` was seen to fail without that.
A third found the same in the Python client, which now does as `ferry` does.
`system.pipeline.Client.test_a_removed_name_serves_a_retry_and_no_new_job` was seen to fail without that.
A fourth retried keys of two versions of a removed name, by name and by id, and one under a new leader. Each found its job, and another shot or a new key was refused.

# `--supersede` cancelled a job on another name

**Status:** fixed. **Kind:** lost data. **Reproductions:** `promises/supersede-cancels-another-name`, `security/others-scene`.

**How it showed.** A draft on `wip` cancelled a final on `approved`, since both names had once meant one scene. Another artist could bring
that about.

**Found by.** The independent reviews of 50a9a74 that covered the promises and security.

**Cause.** A job was listed under the name by which anyone had last pushed its scene, and the previous try was found by that.

**Fix.** A job records the name by which it was submitted, and tries are matched by it. If either has no name, the scenes' ids must be
equal.

**Test.** In `tests/system/jobs/test_scene_names.py`, `Names.test_a_try_supersedes_only_one_on_the_same_name`. It was seen to fail without the
fix.

**Cost.** `JobRecord`, `SubmitRequest` and `JobInfo` have a new field. A job that was submitted by id, or to an older version of Ferry, is
superseded only by a try on the very same scene.

**Attempts to break it.** An independent review reran the reproductions, which held. It found that the Python client sent only the scene's id, so a
try on `wip` still cancelled its job on another name. It now sends the name too.
`test_pipeline.Client.test_a_job_is_superseded_only_by_a_try_on_the_name_that_it_gave` was seen to fail without that.

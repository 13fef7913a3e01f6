# `--supersede` cancelled the shot of another folder

**Status:** fixed. **Kind:** lost work. **Reproductions:** `farm/supersede_cancels_another_folders_shot`.

**How it showed.** A draft of `sq020/lighting.json` cancelled the running final of `sq010/lighting.json`, and did not say so. A cancelled job cannot be refined, so its samples were lost.
Two shots that came through `/dev/stdin` cancelled each other too, and a plain `--supersede` cancelled a job that the Python client had given its own camera or lights.

**Found by.** A review of the farm at 98a71f27.

**Cause.** `previous_try` compared the jobs' `shot_name`, which is a label for people: the file's name without its folder.

**Fix.** A job has a `shot_source`, as it has a `source` for its scene. It is a hash of the file's real path and of `--time`. A pipe has no path, so each gets a value of its own, and so does a shot that the Python client has changed.
The command now says which job it has cancelled, or why it has cancelled none.

Putting the whole path in `shot_name` would have needed no new field. But every artist would then see it in `ferry status` and in the page, and scripts read that name.

**Test.** In `tests/system/jobs/test_scene_names.py`: `test_a_shot_file_goes_by_its_real_path`, `test_a_try_says_what_it_has_cancelled` and `test_a_shot_with_no_path_is_nobodys_previous_try`. Each was seen to fail without the fix.

**Cost.** Ten bytes in a job's record. A job that an earlier version submitted from a file has no `shot_source`, so no later submit takes it for a previous try.

**Attempts to break it.** An independent tester named one file by relative and absolute paths, doubled slashes, `..`, links to the file and to its folder, and a redirected standard input. Each cancelled the previous try, and another folder, time or artist cancelled nothing. [A named pipe](supersede-trusts-a-named-pipe.md) did cancel another shot, which is now fixed. In a run under faults, each job that a submit said it had cancelled was cancelled by that submit.

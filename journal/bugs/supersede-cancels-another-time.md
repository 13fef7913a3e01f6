# `--supersede` cancelled the frame of another `--time`

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** With a still source and a shot with keys, `--time 50 --supersede` cancelled the job of `--time 1`.

**Found by.** An independent tester of the clients and connectors.

**Cause.** [The same scene under the same name](supersede-cancels-another-source.md) counts as the same file, and a still source is the same scene at every time.

**Fix.** The job's `shot_name` has the time after the shot file's name, as in `pan.json at 50`.

**Test.** `system.scene_names.Names.test_a_try_supersedes_only_one_at_the_same_time`.

**Cost.** Such a job of an earlier release is not superseded.

**Attempts to break it.** An independent tester reports: Times 1, 1.0, 1.5, -0 and 0 with a keyed shot; only 1 was superseded, by 1.0.
An independent tester reports: Tries at times 1, 1.0, 1.5, 50, 0 and none, also with a shot file's name of 245 bytes, cancelled only the try of the same time.

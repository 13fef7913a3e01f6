# `--supersede` cancelled another shot that had come through the same named pipe

**Status:** fixed. **Kind:** lost work. **Reproductions:** its test.

**How it showed.** A script sent two different shots through one pipe that `mkfifo` had made, each with `--supersede`. The second job cancelled the first.

**Found by.** An independent tester of [the fix that tells shot files apart](supersede-cancels-another-folders-shot.md).

**Cause.** That fix took a shot for a pipe's only if its path could not be resolved, and a named pipe's path can be.

**Fix.** A shot that comes from anything but a regular file is nobody's previous try.

**Test.** `test_nor_is_one_that_came_through_a_named_pipe` in `tests/system/jobs/test_scene_names.py`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester sent pairs of different shots through process substitution, small and large here-documents, redirected files, a link to a pipe, a pipe that was removed at once, a deleted file's descriptor, and a link that was pointed at another file. No job was cancelled.

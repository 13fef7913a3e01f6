# A full queue refused `--supersede`

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `promises/supersede-refused-by-full-queue`.

**How it showed.** An artist with two jobs in a full queue could replace neither.

**Found by.** The independent review of 50a9a74 that covered the promises.

**Cause.** The old job was left out of the count, but the artist still had to hold less than was free.

**Fix.** A job that supersedes an unfinished one inherits its place, and the queue is not tested.

**Test.** In `tests/system/jobs/test_scene_names.py`, `Names.test_a_full_queue_lets_a_try_replace_another`. It was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review reran the reproduction, which held. By the code, only one job can inherit a place, and only from a job
of its own artist.

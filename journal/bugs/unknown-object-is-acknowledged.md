# A shot that named no object of its scene was acknowledged, and then failed

**Status:** fixed. **Kind:** broken promise. **Reproductions:** a post to `/v1/jobs` of `{"objects": [{"name": "no such object"}]}`.

**How it showed.** Through the API alone, such a shot became a job, which failed as bad input. It had cancelled the job that it superseded by then. [shots.md](../../docs/shots.md#objects) says
that the name is refused.

**Found by.** The independent check of the promises, by hand.

**Cause.** Only `ferry submit` and the workers checked the names.

**Fix.** The leader checks them against the index, before anything is stored. If no worker can give it the index just then, it takes the job as before.

**Test.** `system.farm_hostile.HostileClient`, which was seen to fail without the fix.

**Cost.** The submit of a shot that names objects waits for the index, unless the leader has it among its last four.

**Attempts to break it.** An independent tester posted good and bad names and patterns to a leader that had just started, with up to two of four workers frozen.
Every bad one got a 400, and every good one was rendered.

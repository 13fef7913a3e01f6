# One record from another version killed every leader

**Status:** fixed. **Kind:** crash. **Reproductions:** `operator/old-job-kills-every-leader`.

**How it showed.** After an upgrade or after going back, each coordinator exited a moment after its election, with "a
job's record: unknown key".

**Cause.** `Job::open` parsed the recorded shot as strictly as a new one, and nothing caught the error. A malformed
record, or a job with no scene, met an assertion.

**Fix.** `parse_recorded_shot` passes over unknown keys, and checks only the shape of the film. A job that still cannot
be read, or whose record or film is of another format, keeps its tiles and their copies, expires as usual, and says why
it cannot be fetched. A record that is malformed is set aside, and stays in etcd. Asking for such a job gives the
reason.

**Test.** `coordinator.OldRecords.*`, and `system.upgrade.LaterVersion`
(`test_a_new_format_of_index_costs_only_a_push_of_each_scene`), which never ended without the fix.

**Cost.** Records of jobs and scenes have new fields. A job that is set aside is not listed, and never expires. A
malformed record of the farm itself, or of a worker, still stops the leader.

**Attempts to break it.** None yet.

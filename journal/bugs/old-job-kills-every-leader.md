# One record from another version killed every leader

**Status:** fixed. **Kind:** crash. **Reproductions:** `operator/old-job-kills-every-leader`.

**How it showed.** After an upgrade or after going back, each coordinator exited a moment after its election, with "a
job's record: unknown key".

**Found by.** The independent review of 50a9a74 that covered the operator's tools.

**Cause.** `Job::open` parsed the recorded shot as strictly as a new one, and nothing caught the error. A malformed
record, or a job with no scene, met an assertion.

**Fix.** `parse_recorded_shot` passes over unknown keys, and checks only the shape of the film. A job that still cannot
be read, or whose record or film is of another format, keeps its tiles and their copies, expires as usual, and says why
it cannot be fetched. A job's record that is malformed is set aside, and stays in etcd until one leader has led for
`--keep-unused`. Asking for such a job gives the reason. A malformed record of a worker, or of the farm, counts as
missing. The worker then enrolls again, and the farm takes a new id, and numbers its jobs on from the last that it has.

**Test.** `coordinator.OldRecords.*`, and `system.upgrade.LaterVersion`
(`test_a_new_format_of_index_costs_only_a_push_of_each_scene`), which never ended without the fix.

**Cost.** Records of jobs and scenes have new fields. A job that is set aside is not listed. A farm whose own record is
lost restarts its workers, and may use again the numbers of expired jobs that came after the last that it keeps. An
image's `ferry:camera` gives the clipping planes as zero.

**Attempts to break it.** An independent review upgraded a farm, rendered one frame, and went back to 50a9a74. Every old
leader then exited, because the new job's shot had the key `far_clip`. A recorded shot now has no clipping planes, and
the same run ends with a working farm. The review also closed the two gaps that the fix had left: malformed records of
the farm and of workers, and jobs that were set aside for ever.
`coordinator.OldRecords.ANewRecordsShotHasOnlyKeysThatTheFirstVersionKnows`, `AJobThatIsSetAsideExpiresWithTheStrays`
and `system.upgrade.LaterVersion` (`test_malformed_records_of_the_farm_and_of_a_worker_cost_no_job`) were each seen to
fail without its fix. The old version deletes the images that the new one rendered, which no change to the new one
prevents, and docs/operations.md now says so.

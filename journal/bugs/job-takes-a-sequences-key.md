# A job was accepted under a sequence's request key

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** `core/job_takes_a_sequences_key` and `operator/job_takes_a_sequences_request_key`.

**How it showed.** One key made a sequence and then a job. From then on the sequence's own command exited 2, so it could not be resumed.

**Found by.** The testers of the core and of the operator's tools.

**Cause.** Jobs and sequences each had a table of keys, and only a sequence looked in both.

**Fix.** There is one table, `RequestKeys`.

**Test.** `system.sequence_keys.Repeats.test_a_job_and_a_sequence_never_share_a_key`, which fails without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester gave a refinement a sequence's key, a sequence a refinement's key, and a refinement's key other samples. All three were refused, and a true repeat gave the same number.

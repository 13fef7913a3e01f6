# Another farm's tile state with more samples stopped a job

**Status:** fixed. **Kind:** hang. **Reproductions:** `worker/foreign-state-past-end`.

**How it showed.** A worker with another farm's disk joined, and a refinement stayed `running` at 75%.

**Found by.** The independent review of 50a9a74 that covered the worker.

**Cause.** A job's id left out its farm and its samples, so two farms' refinements of one frame had one id. The keeper
took the other's state for a finished tile, and the leader ignored it.

**Fix.** `new_job_id` hashes the farm's id and the bare shot too, which has the samples. The id is kept in the job's
record, so older jobs keep theirs.

**Test.** `coordinator.OldRecords.AJobsIdDependsOnItsFarmAndItsSamplesUnlessItIsOfFormatZero`, which does not build
without the fix.

**Cost.** A job's record has a new field.

**Attempts to break it.** An independent review reran the reproduction, which holds. It tried nothing more.

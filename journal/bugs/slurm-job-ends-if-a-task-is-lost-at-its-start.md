# A Slurm job ended if one of its first tasks was lost at the start

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `operator/slurm_job_ends_if_a_task_is_lost_at_its_start`, a tester's script with mocks of `srun` and `scontrol`.

**How it showed.** The third node's task was lost before the farm was ready. The job exited 1 after two minutes, and its command never ran.

**Found by.** A tester of the operator's tools.

**Cause.** The script ended with the doctor's verdict, and the doctor fails a farm that works but can spare no other etcd member or coordinator.

**Fix.** The doctor's report is still printed. The job goes on if the farm answers and has a worker up.

**Test.** `test_a_slurm_job_runs_its_command_on_a_farm_that_has_lost_a_task_unless_no_worker_is_up` in `tests/system/ops/test_doctor.py`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** The tester's script holds.

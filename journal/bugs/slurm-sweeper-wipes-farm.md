# A blip of the shared folder made the Slurm script delete a running farm

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** The shared folder could not be reached for 3 s. Every node then deleted its worker's and its etcd member's data, while the Slurm job went on.

**Found by.** An independent tester of the clients and connectors, with the real script and programs, and stand-ins for `srun` and `scontrol`.

**Cause.** The sweeper took a missing `secrets` folder for the end of the job, and a folder that fails looks like an empty one.

**Fix.** It sweeps only when it is told to: by Slurm's SIGTERM, or by a mark that the job writes as it ends.

**Test.** `system.doctor.SlurmSweeper`, which was seen to fail without the fix.

**Cost.** An empty file, `ended-JOB`, is left among the logs.

**Attempts to break it.** An independent tester reran the original script, which passed, and read the change. Slurm itself was not at hand.

# The Slurm script deleted the farm.json of a local farm

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** It was given the folder of a local farm that was stopped. It replaced `farm.json` and then deleted it, and that farm could not be started again.

**Found by.** An independent tester of the clients and connectors, with the real script and programs, and stand-ins for `srun` and `scontrol`.

**Cause.** It knew another farm only by its `secrets`, which an open farm lacks.

**Fix.** It refuses a folder that has a `farm.json`.

**Test.** `system.doctor.Deployment.test_the_slurm_script_leaves_a_local_farms_folder_alone`, which was seen to fail without the fix.

**Cost.** After a Slurm job whose first node went down, that file must be removed as well as `secrets`.

**Attempts to break it.** An independent tester reran the original script, which passed, and read the change. Slurm itself was not at hand.

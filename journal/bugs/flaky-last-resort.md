# The test of the last resort failed now and then

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `system.etcd_recovery.LastResort`, once, on a loaded machine.

**How it showed.** After the manual's recipe, the leader took a record back from the workers. The test requires that etcd itself has forgotten nothing.

**Found by.** A run of the suite beside heavy load.

**Cause.** The test brought the surviving member up to date, and then stopped the farm. By the logs' times the job could end between the two, and the member then rightly lacked that change.

**Fix.** The coordinators are stopped before the member is brought up to date. No assertion changed.

**Test.** That test.

**Cost.** None.

**Attempts to break it.** A second reader found the test as strict as before. The same processes are killed, all three disks are still lost, and the acknowledged job must
still come from etcd and not from the workers. It passed three times of three, at a load of about 190.

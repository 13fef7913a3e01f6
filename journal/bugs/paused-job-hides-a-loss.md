# A job that was paused by request did not say that its regions were lost

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `system.history.Disks`, when an artist happens to keep a job paused well into the outage.

**How it showed.** Some regions had no copy. The job's reason named no machine, and said that `ferry resume` would let it go on, which was not so.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** A job gave only the first of its obstacles, and a pause by request came first.

**Fix.** Such a job now gives both. The checker's rule is as it was.

**Test.** `test_a_paused_job_also_reports_the_regions_that_are_lost` of `system.job_control.Changes`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review lost two of three workers under a paused job, then the leader, and then the last worker. The reason named the regions and the machines, after about 2 s in which a new
leader reports no loss yet. With the workers back it named only the pause, and the resumed job's image was exact.

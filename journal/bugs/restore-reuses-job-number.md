# After a restore, a job's number goes to another artist's job

**Status:** fixed. **Kind:** wrong answer.

**How it showed.** A whole farm was restored from a cold backup. The next job got the number of one that was newer than the backup, and
`ferry wait` on that number wrote the other artist's image, with exit 0.

**Cause.** The number came from a counter in etcd, and the workers' marks that guard it had gone back too.

**Fix.** Leaders draw runs of numbers at random ([job-numbers](../job-numbers.md)). The counter only orders the jobs.

**Test.** `coordinator.JobNumbers.*`, `coordinator.JobBoard.ListsJobsOfTheLastVersionBeforeNewOnes`, and `system.job_numbers`.

**Cost.** Nine digits to type, one more small key in each submit's transaction, and up to four more bytes in the header of a run of rays.

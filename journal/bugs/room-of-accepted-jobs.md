# Pushes and uploads took the disk that accepted jobs needed

**Status:** fixed. **Kind:** hang. **Reproductions:** `coordinator/push-takes-accepted-jobs-room`, `security/uploads-fill-disks`,
and H10 of the ledger.

**How it showed.** Scenes, or blobs that nobody had asked for, filled the disks after a job was accepted. The job then paused for
good, and the farm refused all others.

**Found by.** The independent reviews of 50a9a74 that covered the coordinator and security.

**Cause.** A job's room was counted when it was admitted, but not kept. A push was checked against the free bytes of that moment,
an upload was not checked at all, and a repair could fill a disk. Old images made way for none of them.

**Fix.** Each disk's reserve includes its part of what the unfinished jobs may yet write. The leader sends it with every upload
and bake, and the worker refuses a chunk that would enter it. Pushes and jobs are admitted against the room that is free now, less
the regions that are still to arrive. A repair waits rather than take that room. Whatever lacks room that the farm's own data
takes is refused with 75, and images that are past their time make way for it. So do abandoned pushes after ten minutes, and
strays after `keep-images`. The cache of summaries keeps the reserve too.

**Test.** `test_full_disks.SmallDisks.test_uploads_that_nobody_asked_for_leave_the_reserve` and
`coordinator.DiskRoom.ARepairLeavesTheRoomOfJobsAndGoesOnOnceThereIsMore`, which were seen to fail without the fix, and
`coordinator.RetentionTest`.

**Cost.** `Request` and `UploadTarget` have a new field. On nearly full disks a push may be refused until jobs end, a job may be
refused once while old images go, and a region may wait for its second copy.

**Attempts to break it.** An independent review admitted a job at 94% of the limit on three small disks and killed one worker, and
the job finished. It found four wrong refusals, which are in [room-that-never-came](room-that-never-came.md).

# A queue of very large frames outgrew the leader's memory

**Status:** fixed. **Kind:** crash. **Reproductions:** P85 of `tools/history/promises.md`.

**How it showed.** With the default options, 218 paused frames of 10240 x 5760 took the leader to 1,163 MB, where the manual allows it 1 GB. The next
leader took 914 MB to load them.

**Found by.** The independent check of the promises, on a real farm.

**Cause.** An open job costs about 95 bytes a tile, and every limit on open jobs counted jobs. Jobs that were cancelled stayed open for 5 s, however many there were.

**Fix.** The queue also counts tiles, and has room for those of 256 frames of 4096 x 2160, or more with a larger `--queue`. The limits on finished jobs
that are open, for reading or for repair, count tiles in the same way, and each new job applies the first of them.

A full queue and a full library together still took 1,016 MB. So scenes, jobs and workers now share one budget (`LeaderMemory`), which refuses only what is new.
The same run then took 855 MB. It had 20 workers and no finished jobs.

**Test.** `coordinator.Admission.TheQueueTakesFewerFramesOnlyIfTheyAreLargerThan4K` and `coordinator.JobBoard.LargeFramesThatHaveEndedDoNotAllStayOpen`.
Both were seen to fail without the fix. `coordinator.JobBoard.JobsAndScenesShareOneBudgetOfTheLeadersMemory` tests the budget.

**Cost.** Fewer frames that are larger than 4K can wait: 68 of 7680 x 4320, of which one artist can take half. More exit 75. Raise `--queue`, and the
coordinators' memory, to take more.

With 400 workers the library may take 554 MB, and not 600: about 19 versions of a scene of 99,000 regions and 400,000 blobs, or 14 beside a full queue. Beside a
full library only about 60 frames of 4K can wait. Images that are past their time go once jobs take all of their room. The cost of a worker and of a finished
tile are estimates from the manual's figure for 1,000 workers, and were not measured apart.

**Attempts to break it.** An independent review only read the change, for a job that is closed while it is in use and for a refusal of frames up to 4K. It found neither. Another found that the shared budget at first deleted every image that was past its time as soon as a queue took half
of the jobs' room, as 200 frames of 4K do beside a library of 400 MB. They now go only when the room is needed:
`coordinator.RetentionTest.AQueueThatFitsTheLeadersMemoryCostsNoOldImage`, which was seen to fail before. By the budget's arithmetic, a frame of more than about 22,000 x 22,000 exits 75 beside a full library until scenes are removed.
At 642e01e7, an independent run with 1,002 scenes that filled the library, 3,830 finished jobs and a full queue of 4K frames, on eight workers, took the leader to 887 MB. No etcd member passed 250 MB, and its store had 32 MB.

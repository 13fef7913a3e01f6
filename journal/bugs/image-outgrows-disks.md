# A job with a Cryptomatte outgrew the disks

**Status:** fixed. **Kind:** hang. **Reproductions:** `worker/image-outgrows-disks`.

**How it showed.** A frame that was accepted as 20 MB took 90 MB on each worker, and paused for good.

**Found by.** The independent review of 50a9a74 that covered the worker.

**Cause.** Nothing was reserved for the mattes.

**Fix.** A job's size includes the most covers that its pixels can have at its count of samples. A refinement is measured afresh.

**Test.** `coordinator.JobBoard.AJobIsGivenRoomForTheLargestMattesThatItCouldHave`, which was seen to fail without the fix.

**Cost.** A Cryptomatte counts for 160 bytes a pixel at a multiple of 32 samples, and up to 470 otherwise, so fewer such images
are kept.

**Attempts to break it.** An independent review gave two workers with small disks the largest frame that they would accept, under a very bright sky: with a Cryptomatte at 63
and at 512 samples, and with three other layers. In three of four runs it killed both coordinators for 30 to 70 s. Every frame finished. Without a leader the workers keep each state that they
trace, since none is recorded, so in two runs they filled their disks. The next leader recorded the counts, and the room came back.

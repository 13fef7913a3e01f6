# A job with a Cryptomatte outgrew the disks

**Status:** fixed. **Kind:** hang. **Reproductions:** `worker/image-outgrows-disks`.

**How it showed.** A frame that was accepted as 20 MB took 90 MB on each worker, and paused for good.

**Cause.** Nothing was reserved for the mattes.

**Fix.** A job's size includes the most covers that its pixels can have at its count of samples. A refinement is measured afresh.

**Test.** `coordinator.JobBoard.AJobIsGivenRoomForTheLargestMattesThatItCouldHave`, which was seen to fail without the fix.

**Cost.** A Cryptomatte counts for 160 bytes a pixel at a multiple of 32 samples, and up to 470 otherwise, so fewer such images
are kept.

**Attempts to break it.** None yet.

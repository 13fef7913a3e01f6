# A frame that lacked texture pages stopped every other frame

**Status:** fixed. **Kind:** hang. **Reproductions:** `worker/parked_hits_stop_other_frames`.

**How it showed.** While the store was down, a frame with no texture stayed at 32% beside one whose pages only the store had.

**Found by.** An independent tester of workers.

**Cause.** Once the pool of parked hits was full, a worker traced no job. A job that had been alone also held all of the units, pieces and credit, since the reserve for other jobs began only when there was another.

**Fix.** Jobs that have parked little go on, in half as much memory again. The inbox does not count a stalled job's rays against them. Each job has a footing in every pool, even a full one (`room_or_footing`).

**Test.** `worker.AJobWhosePagesDoNotCome`.

**Cost.** While several jobs are traced, those pools may be a quarter over their size.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).

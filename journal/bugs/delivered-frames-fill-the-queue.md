# While the store is down, frames that were delivered fill the queue

**Status:** open. **Kind:** other broken promise. **Reproductions:** `promises/delivered_frames_fill_the_queue`.

**How it showed.** A sequence exits 75 on an idle farm, for its "unfinished jobs", though all are written. With the default `queue` that is after 128 frames of one artist.

**Found by.** An independent reviewer of d44ac740 who checked the promises.

**Cause.** From reading the code: `Retention::check_room_for` counts a job that only waits for the store against `queue`.

**Fix.** None has been tried.

**Test.** `system.work_without_the_store.Outage.test_frames_that_were_delivered_leave_the_queue`, which is marked as expected to fail.

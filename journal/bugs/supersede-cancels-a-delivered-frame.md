# While the store is down, the next try cancels a frame that was delivered

**Status:** open. **Kind:** other broken promise. **Reproductions:** `promises/supersede_cancels_a_delivered_frame`.

**How it showed.** `submit --supersede -o` writes the whole image, and the next try cancels that job. The artist has the file, but once the store is back, `wait` and `verify` exit 1 and `refine` exits 2.

**Found by.** An independent reviewer of d44ac740 who checked the promises.

**Cause.** From reading the code: `await_job` treats `awaits_store` as the end, but `JobBoard::enter` supersedes any job that has not ended, even one with all its samples.

**Fix.** None has been tried.

**Test.** `system.work_without_the_store.Outage.test_the_next_try_does_not_cancel_a_frame_that_was_delivered`, which is marked as expected to fail.

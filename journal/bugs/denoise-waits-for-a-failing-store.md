# `--denoise` delivers nothing while the store is down

**Status:** open. **Kind:** hang. **Reproductions:** `promises/denoise_waits_for_a_failing_store`.

**How it showed.** `submit --denoise -o` and `wait --denoise -o` wait with every sample traced. Without `--denoise` the file comes in 2 s.

**Found by.** An independent reviewer of d44ac740 who checked the promises.

**Cause.** From reading the code: `await_job` leaves early for `awaits_store` only if it has an assembler, and `Delivery::receive` gives it none when the workers are to denoise.

**Fix.** None has been tried.

**Test.** `system.work_without_the_store.Outage.test_a_frame_is_denoised`, which is marked as expected to fail.

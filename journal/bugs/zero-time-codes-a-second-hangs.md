# `timeCodesPerSecond = 0` spins for ever

**Status:** open. **Kind:** hang. **Reproductions:** `public/zero_time_codes_a_second_hangs`.

**How it showed.** Such a root layer over an animated sublayer keeps a core busy, with no message. One of the USD working group's test assets has this.

**Found by.** An independent reviewer of d44ac740 who tried public files and other renderers' bug reports.

**Cause.** From reading the code: `_differs` calls `GetTimeSamples`, which does not return for a layer whose time is scaled by zero. `Stage` does not check the rate.

**Fix.** None has been tried.

**Test.** `system.usd_endless_work.Time.test_no_time_codes_a_second`, which is marked as expected to fail.

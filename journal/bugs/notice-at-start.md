# A worker that got SIGTERM while it started handed nothing over

**Status:** fixed. **Kind:** data loss. **Reproductions:** `worker/notice_at_start_kills_the_worker`.

**How it showed.** Four of five workers were signalled as soon as their ports opened, and 24 of 40 recorded tiles were lost.

**Found by.** An independent tester of the fixes to handovers.

**Cause.** The handover was armed only after the kernel's probe. Until then the signal ended the process.

**Fix.** A lone SIGTERM waits until the handover is armed, for the notice at most.

**Test.** `operators_slips.EarlyNotice`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: Sent SIGTERM to four workers 20 to 200 ms after their programs had begun, and nothing was lost; one signalled in its first milliseconds, while it is loaded or reads its options, still ends at once.

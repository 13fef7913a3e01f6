# Of several stuck jobs, only the first said why

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test. The history checker saw it only with a planted stall.

**How it showed.** The other jobs were `running` at 0%, with no reason, for minutes.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** A job is not called [stalled](job-gets-nowhere.md) for the time in which others had the workers, and had no other reason to give.

**Fix.** After 30 s without progress such a job says that other jobs had the workers. It is still not called stalled.

**Test.** `coordinator.StallWatchTest.AJobThatIsNotBlamedForStandingStillSaysWhyItDoes`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** The history checker ran again with the planted bug that stops every job (seed 51121). For six minutes, none of
43 jobs was `running` for a minute without a reason.

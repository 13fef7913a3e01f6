# systemd killed a worker 90 s into a longer notice

**Status:** fixed. **Kind:** lost data. **Reproductions:** `specs/systemd-cuts-notice-short`.

**How it showed.** A worker takes a notice of up to an hour, and its unit left systemd's limit of 90 s.

**Found by.** An independent tester of outside definitions, from the files.

**Cause.** The unit had no `TimeoutStopSec`.

**Fix.** It allows 3,610 s. The worker ends by itself when its notice is over.

**Test.** `system.doctor.Deployment.test_systemd_outwaits_any_notice_that_a_worker_takes`.

**Cost.** A worker that is frozen holds up `systemctl stop` for that long.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).

# A job's damaged counts could stop each leader in turn

**Status:** fixed. **Kind:** crash. **Reproductions:** its test.

**How it showed.** It was not seen on a farm.

**Found by.** An independent review of the design.

**Cause.** The board decoded a job's counts only if its record gave a number of tiles, and `Job::open` decoded them outside its `try`.

**Fix.** `Job::open` takes such a job for one that it cannot read, and says so.

**Test.** `coordinator.OldRecords.CountsThatAreTooFewForTheShotCostOnlyTheirJob`.

**Cost.** None.

**Attempts to break it.** An independent tester reports: Wrote six kinds of damaged counts into etcd; no coordinator stopped, but counts above the order were shown and traced for ever (damaged-counts-pass-the-order).

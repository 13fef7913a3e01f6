# A job's damaged counts could stop each leader in turn

**Status:** fixed. **Kind:** crash. **Reproductions:** its test.

**How it showed.** It was not seen on a farm.

**Found by.** An independent review of the design.

**Cause.** The board decoded a job's counts for as many tiles as its record said, and `Job::open` for as many as its shot has, outside its `try`.

**Fix.** `Job::open` takes such a job for one that it cannot read, and says so.

**Test.** `coordinator.OldRecords.CountsThatAreTooFewForTheShotCostOnlyTheirJob`.

**Cost.** None.

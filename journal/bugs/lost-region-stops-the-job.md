# A job discarded all its paths whenever a region was on its way

**Status:** fixed. **Kind:** slowness. **Reproductions:** `tools/check_store.py`.

**How it showed.** With a store, and one of eight workers replaced every 3 s, frames cast up to 1.8 times their rays. Retried and repeated pieces explained 1.2.

**Found by.** A search for discarded work under [churn](churn-outruns-repairs.md).

**Cause.** A job was stopped as soon as any region had no server, and a ray for such a region lost its whole attempt.

**Fix.** Such a ray waits at its home, as it does for a congested server. The job is stopped only if the region is missing, or has not come after 10 s.

**Test.** `WorkUnderWay.OutlastsTheWaitForRegionsFromTheStore` and `TraceOutbox.ARayForNoWorkerGoesHomeAndLosesNoResult`, which replaces a test of the old rule.

**Cost.** A job keeps its room on the workers for those 10 s.

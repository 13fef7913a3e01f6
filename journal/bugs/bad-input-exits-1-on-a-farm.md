# Bad input that only a worker found gave exit 1

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** A surface that glowed at 1e18 made `ferry render` exit with 2, and `ferry submit` with 1. A queue that retries failures would try it again.

**Cause.** A job's failure had a reason, but did not say whose fault it was.

**Fix.** A worker marks a failure as `bad_input` if the shot cannot be built, or if tracing refuses it. The job's record keeps that. The commands that wait for the job
then exit with 2, and Python raises `BadInput`.

**Test.** `test_light_limits.TooMuchLightOnAFarm`, which was seen to fail without the fix. It asks again under a new leader.

**Cost.** A new field in a worker's report, a job's record and `JobInfo`. A job that failed under an older version still gives exit 1.

**Attempts to break it.** None yet.

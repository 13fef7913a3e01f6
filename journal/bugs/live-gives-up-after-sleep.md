# `ferry live` never got its picture after five minutes asleep or cut off

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** Its job ended and expired meanwhile. The page kept a picture of one sample, and said that the job had expired, until the shot was changed.

**Found by.** An independent tester of the clients and connectors, on the real programs.

**Cause.** Only a full queue was tried again.

**Fix.** A job that is no longer on the farm is submitted again.

**Test.** `system.live.Ending.test_a_job_that_expires_while_it_sleeps_is_submitted_again`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester only read the change and its test, and found no fault. A scene that has gone ends the tries, since the submission itself
is then refused.

# A job whose damaged counts passed its order was traced for ever

**Status:** fixed. **Kind:** hang. **Reproductions:** `core/fixes bad_counts`.

**How it showed.** A job's counts in etcd were replaced by hand with some that were higher than its samples. The next leader showed it as 8191% done, with tiles that it was tracing again and could never bring so far. No fault has been seen to write such a record.

**Found by.** An independent tester of [the fix for counts that are too few](short-counts-stop-every-leader.md).

**Cause.** The board checked that a job's counts could be decoded, and not their values.

**Fix.** Such a job is set aside, as any other with malformed counts is.

**Test.** `coordinator.OldRecords.CountsThatPassTheOrderAreMalformed`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** None yet by anyone but its author.

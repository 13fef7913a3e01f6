# The test of a full farm failed now and then

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `known/flaky-full-farm-test`.

**How it showed.** `SmallDisks.test_a_full_farm_empties_itself` waited in vain in 3 of 16 runs whose last submit was late.

**Found by.** The independent review of 50a9a74 that covered the tests and the records.

**Cause.** It waited for every shot to go. Once 19 have gone the farm is under half full, so the last job stays, as the manual says.

**Fix.** It waits until at most two of the twenty jobs are left, the farm is under half full, and the disks hold no shot but theirs. The frame that
follows is unchanged.

**Test.** The test itself. It passed all 16 runs with a late submit.

**Cost.** None.

**Attempts to break it.** An independent review compared the two tests, and ran the new one. It drops only the demand that every shot goes, which the
manual contradicts, and adds that the farm is under half full and holds no shot without a job.

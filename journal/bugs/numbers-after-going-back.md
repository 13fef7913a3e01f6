# After going back, 289be607 may give an expired job's number again

**Status:** fixed. **Kind:** wrong answer. **Reproductions:** its test.

**How it showed.** By the code: 289be607 goes on from the highest number that is left, so if a later job of that run has been removed, the next gets its number.

**Found by.** An independent tester of the operator's tools.

**Cause.** The farm's `next_job` counted places from 1, far below the numbers that were given.

**Fix.** An upgrade raises the places to 1,000,000,000, above every run. 289be607 numbers its jobs from there.

**Test.** `simulator.OldState.TheFirstReleaseWouldGoOnFromAboveAllTheNumbersThatWereGiven`.

**Cost.** Jobs that 289be607 takes after going back have ten digits.

**Attempts to break it.** An independent tester of restores tried the fixes of that area together, not this one alone. That found [a mirror's lost backups](restore-deletes-a-mirrors-backups.md), [a locked farm](bad-index-locks-a-restored-farm.md), [a claim that stays](impatient-restore-leaves-its-claim.md) and [an upgrade in an outage](upgraded-restored-farm-needs-its-store.md).

**Since this was written,** [no earlier release can lead a farm that a later one has led](../going-back.md), which replaces this fix and its test.

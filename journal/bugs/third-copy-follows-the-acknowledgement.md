# With `--copies 3`, jobs and counts were acknowledged on two disks

**Status:** fixed. **Kind:** lost data. **Reproductions:** its tests.

**How it showed.** A job was `done` while some of its tiles were on two disks, though any two workers may be lost together.

**Found by.** An independent reviewer of what the journal and the promises admit.

**Cause.** The rule for acknowledging knew only one copy or two.

**Fix.** A count is recorded once three workers have it, if its tile has three keepers. A shot and its images must be on as many workers as the farm wants copies.

**Test.** `FilmLedgerTest.AFarmOfThreeCopiesRecordsACountOnThree` and `ThreeCopies.AreThereBeforeAJobIsDone`.

**Cost.** With three copies, previews and ends wait for the third keeper's fetch, which follows a plan. Nothing changes with two.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).

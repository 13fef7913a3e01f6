# Images that waited to be traced again kept others from being repaired

**Status:** fixed. **Kind:** lost data. **Reproductions:** its test.

**How it showed.** With 100 finished images in line to be traced again, another that had lost one copy was never given a new one.

**Found by.** An independent tester of the coordinators, as a lead from the code.

**Cause.** All shared 32 places, and a job that was in line could not be closed.

**Fix.** Each errand has [places of its own](notice-abandons-kept-images.md). A job with both lost and surviving tiles has the latter copied, and is then closed until there is a place to trace it.

**Test.** `OpenJobsTest.ImagesThatWaitToBeTracedAgainHoldUpNoRepair`.

**Cost.** An image that nobody has asked for in 5 s may lose its place in line to 32 others that are to be traced again.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).

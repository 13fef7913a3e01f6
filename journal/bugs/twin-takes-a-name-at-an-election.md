# A new leader gave a worker's name to its twin

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** Two processes ran under one name, as on cloned machines. A new leader admitted whichever it heard first, and the real holder's copies then no longer counted.

**Found by.** An independent reviewer of what the journal and the promises admit.

**Cause.** A name was kept only for a process that this leader had heard.

**Fix.** A new leader keeps it for the recorded process for 3 s, or until a probe finds that gone (`Membership::keeps_its_name`).

**Test.** `Succession.ANewLeaderKeepsANameForTheProcessThatHadIt`.

**Cost.** A worker that has moved to another address joins a new leader up to 3 s later.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).

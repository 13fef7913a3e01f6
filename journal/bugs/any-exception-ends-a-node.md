# An exception that was no `Error` ended the node

**Status:** fixed. **Kind:** crash. **Reproductions:** its tests.

**How it showed.** It was not seen on a farm. The roles have 145 lines with `.at()` or `.value()`.

**Found by.** An independent review of the design.

**Cause.** Only `Error` was caught around a peer's request, a client's request, a turn and pool work, and only `BadInput` around a batch. Nothing at all was caught around a peer's answer.

**Fix.** Each of these catches any exception (`runtime/boundary.h`). A turn that throws blames its rays, so that a job which always causes it fails, and does not hang. The simulator and the fuzzers still fail on one, so the catch hides no bug from them.

**Test.** `protocol.Boundaries`, and `worker.ATurn.ThatThrowsWhatFerryDidNotMeanBlamesItsRays`.

**Cost.** A handler that throws half way may leave its work undone. Timers, and the callbacks of pool work, are no boundaries: what they throw still ends the node.

**Attempts to break it.** An independent tester of handovers and workers tried the fixes of that area together, not this one alone. That found [a notice as a worker starts](notice-at-start.md).

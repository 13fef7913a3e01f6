# A job could get nowhere for ever, with no reason, and keep others out

**Status:** fixed. **Kind:** hang. **Reproductions:** H6 of `known/ledger.md`.

**How it showed.** Whatever made one worker useless while it stayed up, or lost a job's rays every time, left the job `running`
with no reason. `doctor` passed, and a job that had recorded nothing could not be preempted.

**Found by.** The independent reviewers of 50a9a74, who listed it in their ledger of what Ferry's own records admit.

**Cause.** The leader judged workers only by their heartbeats, and never judged a job's progress. A home also gave up on its rays
after 192 s at most, so slower ones could never finish.

**Fix.** Workers report their trouble with each job, and `StallWatch` acts after 30 s without progress, as
[protocol.md](../../docs/protocol/jobs.md#a-job-that-gets-nowhere) describes. All its limits double, and so does the home's, so a slow
frame still finishes.

**Test.** `coordinator.StallWatchTest`, `simulator.Stalls.AWorkerThatLosesEveryRayIsRelievedOfItsWork` and
`AJobWhoseRaysAreAlwaysLostSaysWhy`, and `worker.HomeTest.WaitsInTheEndForRaysThatTakeAnHour`.
The last three, and five cases of the first, were seen to fail without the fix.

**Cost.** A frame whose units take over 30 s is called stalled between them, and may lose some work in hand. Job reports have new
fields, and the API has `stalled`.

**Attempts to break it.** An independent review stopped one of three workers for 35 s under sixteen jobs, on a machine with three times
more load than cores. No job was called stalled or paused, all ended, and the one that was compared had the right bits. It saw
`cli.FarmChecks.AStalledJobIsAProblem` fail without its fix. By reading only: a worker that is relieved stayed so while that job was traced,
even if it was merely slow to load. That is [fixed](slow-loader-stays-sidelined.md).

# A malformed message could end a worker some time later

**Status:** fixed. **Kind:** crash. **Reproductions:** none; found by reading every assertion and checked lookup in the worker, the store, the protocol and the links.

**How it showed.** It was not seen on a farm.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** A malformed run of returned rays, or a plan with a malformed id, was kept before it was checked. The check then threw
again from a timer, where nothing catches it. The assertion on a ray's credit also rested on fields that a peer sends.

**Fix.** Both are checked before anything is kept. A ray with too little credit is an impossible ray, which is retried and in the
end fails its job.

**Test.** `worker.DeferredRays.KeepsNothingOfAMalformedRun` and `worker.JobLoaderTest.KeepsNothingOfAPlanWithAMalformedId`. No ray
was found that reaches the check on credit.
Both tests were seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent review ran 1,200 simulated farms of 3 to 6 workers, of every size of memory, with relays, steals and bakes.
In each it altered some dozens of batches, calls, answers or plans, under right checksums, and then let the farm run on for 15 s. No
worker or coordinator died or hung. That was a build without sanitizers, and heartbeats were left alone.

# A push sometimes waits for a worker that no gateway can reach

**Status:** open. **Kind:** hang. **Reproductions:** its test, in about one run of ten.

**How it showed.** One of three workers reached the leader, but neither gateway. A push of 10 MB had not ended after the test's 15 s. That worker's links to the gateways broke three times, 5 s apart.
With sixteen copies of the test at once, it failed in 3 of 32 runs at 36950330, and in 4 of 32 at 0452dc73.

**Found by.** CI.

**Cause.** Not traced. The push probably waits out one call after another to that worker, before the leader stops choosing it.

**Fix.** None yet. Whether such a push ends by itself was not measured.

**Test.** `system.partial_cuts.Ports.test_a_push_does_not_wait_for_a_worker_that_reaches_no_gateway`. It is unchanged and has no mark, since it usually passes.

**Cost.** None.

**Attempts to break it.** None.

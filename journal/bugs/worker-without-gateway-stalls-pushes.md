# One worker that reaches no gateway stalls all pushes

**Status:** open. **Kind:** hang. **Reproductions:** `known/worker_without_gateway_stalls_pushes`.

**How it showed.** The worker stays up, and a push outlasts `--patience 60` by over 70 s. Stopping that worker ends it.

**Found by.** Ferry's own documents admitted it, and an independent reviewer of d44ac740 reproduced it.

**Cause.** From reading the code: nothing in `coordinator/membership` judges the links to gateways.

**Fix.** None has been tried.

**Test.** `system.partial_cuts.Ports.test_a_push_does_not_wait_for_a_worker_that_reaches_no_gateway`, which is marked as expected to fail. The bug needs a race, so the test also passes if it does not show.

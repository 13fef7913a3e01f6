# One cut link at a standby stopped every push

**Status:** fixed. **Kind:** hang. **Reproductions:** `promises/push-sticks-to-cut-gateway`.

**How it showed.** A standby could not reach one worker. A push stopped at 80%, though the leader's gateway could have finished
it.

**Found by.** The independent review of 50a9a74 that covered the promises.

**Cause.** The client preferred the standby, and gave up on a gateway only if that itself did not answer.

**Fix.** A request for bulk data that fails at one gateway is put to the others. If one succeeds, those that failed come last for
two minutes.

**Test.** `client.FarmClient.GoesRoundAGatewayThatCannotReachAWorker`.

**Cost.** A request to a worker that really fails is made once for each gateway.

**Attempts to break it.** An independent review saw the test fail with only one gateway tried.

# A leader that alone cannot reach the store keeps the lead

**Status:** open. **Kind:** hang. **Reproductions:** `promises/leader_without_the_store_keeps_the_lead`.

**How it showed.** After the workers were replaced, `wait` for a finished image never ends, though the standby and every worker read the store. `status` and `doctor` blame the store, and name no machine.

**Found by.** An independent reviewer of d44ac740 who checked the promises.

**Cause.** From reading the code: only the leader lists a job's packs (`StoredImage::list`), `GatewayApi::tile_locations` refuses without them, and nothing makes a leader resign for the store.

**Fix.** None has been tried.

**Test.** `system.s3_refusals.SomeNodes.test_a_stored_image_comes_though_the_leader_alone_cannot_reach_the_store`, which is marked as expected to fail. The bug needs a race, so the test also passes if it does not show.

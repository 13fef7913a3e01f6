# While the store is down, a new leader takes no `refine`

**Status:** open. **Kind:** hang. **Reproductions:** `promises/refine_waits_for_a_failing_store`, `operator/store_outage_stops_refine`.

**How it showed.** `refine -o` says "the shot of job N is being copied" until the store is back, past its patience. A submit of the same shot ends in 3 s.

**Found by.** An independent reviewer of d44ac740 who checked the promises.

**Cause.** From reading the code: `ApiHandler::refine` asks `store.has` for the scene's own images too, such as its sky, and the new leader has no listing. `submit` leaves those out.

**Fix.** None has been tried.

**Test.** `system.work_without_the_store.Outage.test_a_new_leader_refines_a_frame_with_a_sky`, which is marked as expected to fail.

# A hot region with a large cut-out is never copied

**Status:** open. **Kind:** slowness. **Reproductions:** `worker/hot_cut_outs_get_no_copy`.

**How it showed.** A card with a 2K cut-out fills the view, on four workers with ample room. There are 0.98 hops for each path, and the frame takes 9 to 12 s. With a 1K cut-out there are 0.02, and it takes 3 s.

**Found by.** An independent reviewer of d44ac740 who covered the workers.

**Cause.** From reading the code: `HeldScene::plan_for` limits a worker's replicas to `SceneIndex::geometry_bytes`, which leaves paged masks out. `ReplicaCache::size_of_companion` counts them whole, so the region never fits.

**Fix.** None has been tried.

**Test.** `system.room_on_workers.Replicas.test_a_hot_region_with_a_large_cut_out_is_copied`, which is marked as expected to fail.

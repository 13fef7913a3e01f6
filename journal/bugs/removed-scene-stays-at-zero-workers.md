# With no worker up, a removed scene never leaves the store

**Status:** open. **Kind:** other broken promise. **Reproductions:** `promises/removed_scene_stays_at_zero_workers`.

**How it showed.** 100 s after `remove --images` and `remove --unused`, all 254 objects were there. They went 5 s after a worker started.

**Found by.** An independent tester of the core under clocks, cuts and hung disks.

**Cause.** From reading the code: `SceneLibrary::drop_unwanted` returns while no known worker is up. That guards against a rollback of etcd, so a fix must keep such a guard.

**Fix.** None has been tried.

**Test.** `system.leftovers.InAFolder.test_a_removed_scene_leaves_with_no_worker_up`, which is marked as expected to fail.

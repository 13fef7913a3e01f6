# Backups that come more often than `keep-images` stop all expiry

**Status:** fixed. **Kind:** hang. **Reproductions:** `operator/regular_backups_stop_expiry`.

**How it showed.** No job ever expires, and at `kept-jobs` every submit exits 75 without end. Older versions of scenes likewise never reach `keep-unused`. Any other regular election does the same.

**Found by.** An independent reviewer of d44ac740 who covered the operator's tools.

**Cause.** A backup is an election, and each leader starts every timer afresh: `Job::ended_since_`, `HeldScene::last_use_`, and the strays of `BlobHolds::is_garbage`.

**Fix.** [The farm's clock](../farm-clock.md) runs on through elections. Jobs' ends, scenes' uses, strays and the last sign of a rollback are recorded by it.

**Test.** `simulator.LastingTime.*`, and `system.leftovers.Expiry`.

**Cost.** A small write to etcd every 10 s in a young term, and every 10 minutes in an old one. Up to 4 MB of etcd for strays.

**Attempts to break it.** An independent tester reports: With keep-images 40 and keep-unused 60, and a backup or a killed leader every 8 s, images and an older scene went, and none early.

# Backups that come more often than `keep-images` stop all expiry

**Status:** open. **Kind:** hang. **Reproductions:** `operator/regular_backups_stop_expiry`.

**How it showed.** No job ever expires, and at `kept-jobs` every submit exits 75 without end. Older versions of scenes likewise never reach `keep-unused`. Any other regular election does the same.

**Found by.** An independent reviewer of d44ac740 who covered the operator's tools.

**Cause.** From reading the code: a backup is an election, and each leader starts every timer afresh: `Job::ended_since_`, `HeldScene::last_use_`, and the strays of `BlobHolds::is_garbage`.

**Fix.** None has been tried.

**Test.** `system.leftovers.Expiry.test_an_image_expires_though_backups_come_more_often`, which is marked as expected to fail.

# After a restart, `status` called sound regions lost

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `promises/lost-after-restart`.

**How it showed.** The first `status` after `farm up` listed no scene as held, and hundreds of regions as lost.

**Found by.** The independent review of 50a9a74 that covered the promises.

**Cause.** A worker reports a scene before it has read the index, and the leader took that, or no report at all, for no regions.

**Fix.** A report says that the worker is still listing. A region whose holder is up and has not finished is not called lost, nor
counted as room that the worker will need. `status` and jobs wait up to 10 s for it.

**Test.** `test_copies.Restarts`, which was seen to fail without the fix.
`coordinator.HeldSceneTest.ARegionIsNotLostWhileAHolderIsStillListingItsOwn` holds the reports back.

**Cost.** `SceneReport` has a new field. `status` may wait for a moment after a restart.

**Attempts to break it.** An independent review read the change and ran the reproduction again, and found nothing.

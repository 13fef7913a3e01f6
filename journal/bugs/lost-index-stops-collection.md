# While a scene's index is lost, removed scenes are not collected

**Status:** open. **Kind:** hang. **Reproductions:** H9 of the ledger.

**How it showed.** Every copy of one scene's index is lost, and the leader changes. The new leader then frees no scene's disk, until that
scene is pushed again or removed. `status` names it. Nothing is lost. The day for which a stray is kept also starts again with each leader.

**Cause.** Only its index says which blobs are a scene's. Without it, those of a removed scene cannot be told from this one's, which are
promised to stay. The age of a stray is only in the leader's memory.

**Fix.** Only in part. The shots of jobs and their images are collected all the same, and a scene that was never held holds nothing that it
cannot name. A full farm gives strays up whatever their age. Giving up the scene's blobs was considered and not done, since the index may be
on a worker that returns. What is left to try is to keep the list of a scene's blobs apart from its index, and the strays' ages on the workers.

**Test.** `test_copies.LostIndex`, which is marked as expected to fail. `coordinator.BlobGcTest.ASceneWhoseIndexIsLostKeepsNoExpiredShot`
shows the part that is fixed, and was seen to fail without it.

**Cost.** None.

**Attempts to break it.** An independent review deleted the index on a real farm. The removed scene stayed, so the status is now open. The
other scene's regions stayed too, and one push of it ended the wait.

# A scene whose index was lost stopped all collection

**Status:** fixed. **Kind:** hang. **Reproductions:** H9 of the ledger.

**How it showed.** By the code, a new leader that could not read one scene's index collected nothing, so expired jobs never freed
their room.

**Cause.** The scene held every blob until its own were known. That was so even for a push that had been abandoned.

**Fix.** The shots of jobs and their images are collected all the same, and a scene that was never held holds nothing that it
cannot name. Other blobs must stay: without the index, those of a removed scene cannot be told from this one's, which are promised
to stay. `status` names the scene, and pushing or removing it ends that. A stray's day still starts again with each leader, which
only delays it, since a full farm gives strays up.

**Test.** `coordinator.BlobGcTest.ASceneWhoseIndexIsLostKeepsNoExpiredShot`, which was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** None yet.

# Healthy workers with a very large library went down and up, and pushes never ended

**Status:** fixed. **Kind:** hang. **Reproductions:** none in the suite.

**How it showed.** Six workers on a loaded machine held about 20 versions of a scene of 99,000 regions, within every limit. They went down and up 250 times in 11 minutes, and three pushes never ended.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** Whenever any blob changed or any plan came, a worker looked up every blob of every scene, on its loop. That took seconds, so it missed its heartbeats. The repairs that followed changed more blobs.

**Fix.** A region that is whole is looked at again only after the store has lost a blob. Each review, and each search for blobs that are lacking, stops after the scene in which it has looked up 16,384, and the next goes on from there.
An offer to delete sorts the wanted blobs in one array.

**Test.** `worker.BlobSyncTest`, which counts the look-ups, and so does not build without the fix. The case that showed it was run once again: it filled the library, with 29 scenes, in three minutes and a half. The machine's load was not the same.

**Cost.** A worker with a million blobs may take some seconds to report a lost one. An offer still goes over all its blobs once.

**Attempts to break it.** An independent review read the cache of whole regions. Every way in which a blob is unlisted counts as a loss, except `discard`, which
cannot take a blob that a whole region has vouched for. It found nothing.

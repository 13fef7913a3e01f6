# A worker that found a damaged tile left its blobs to the slow patrol

**Status:** fixed. **Kind:** slow repair. **Reproductions:** `tools/history` with seed 10101, at 386401b2.

**How it showed.** After the fault `rotting-disk`, some blobs still had one good copy 120 s later. They were whole in the end, and no image was wrong.

**Found by.** A tester, with the history checker's rule `saved_data_stays`.

**Cause.** The manual says that a worker verifies all of its disk when it finds any damage. Blobs and tile states have a store each, and each store verified only itself. This worker had found two damaged tiles,
so its blobs waited for the patrol, which reads 1.25 of them a second while a job runs.

**Fix.** `DiskHealth` looks at both stores' losses every second, and has the other store verified.

**Test.** `worker.SharedDamage.*`, one for each direction.

**Cost.** A damaged tile now has all of the worker's blobs read once.

**Attempts to break it.** An independent tester damaged a real worker's tiles and one blob of an idle scene, and fetched the image. The blob was whole 2 s after the worker had found the tiles' damage, where it had taken 20 s. Seed 10101 then kept every rule.
An independent tester damaged all the tile files and 20 of the blobs of a real, idle worker, and fetched the image. The image was exact, and no damaged blob was left after 1.1 s. With 0.2.0 that took 41 s (one run each).
The two stores cannot keep each other scrubbing, since each counts only new losses.

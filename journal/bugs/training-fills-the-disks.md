# A light cache's training filled the disks, and stopped the farm

**Status:** fixed. **Kind:** hang. **Reproductions:** `core/training_that_outgrows_the_disks_is_accepted`, `limits/light_cache_training_fills_the_disks_and_stops_the_farm`.

**How it showed.** A crop of 64 x 64 from a cached 4K frame was accepted as 0.5 MB. Its training is the whole frame's, and filled disks of 100 MB. The job then waited for "other jobs" for ever, and every other artist was refused. Finished caches were also charged only afterwards: 19 crops that were accepted as 33 MB came to 75 MB.

**Found by.** Two independent testers, of the core and of the limits.

**Cause.** Admission went by the frame's tiles alone. The scheduler knew the training's size, but started a job if its image fitted, and did not count a training that had begun as a job that had.

**Fix.** `ImageBytes` (`schedule/image_bytes.h`) says what a job may yet write, for both. It has one copy of the training beside the image's first states, and the largest cache that the shot could have. What can never fit exits 2. The scheduler takes off what the training has written, and a small disk is dealt only the training tiles that it has room for. A refusal knows that this room comes back when the job ends.

**Test.** `RoomToTrain.*` in `tests/simulator/training_test.cpp`. On two real disks of 100 MB, the largest training that was admitted ended, and left 39 MB free on each.

**Cost.** Each queued job holds its training's room, though only a few train at once. That matters only for crops: a whole frame's two copies need more than its training. The estimate is 8 bytes a sum, and that real training took a little over half of it.

# Stored images that clients asked for never made way on the disks

**Status:** fixed. **Kind:** false refusal. **Reproductions:** `core/polled_images_shut_the_farm`, `core/refine_is_refused_for_its_own_draft`.

**How it showed.** A program asked for each job's status every 3 s. After eight frames, an idle farm with small disks refused every submit, though the store had all its images. A refinement was likewise refused for the room of its own draft.

**Found by.** An independent tester of the core.

**Cause.** Only closed jobs were evicted, and any request for a job keeps it open for 5 s.

**Fix.** Once no closed job is left to evict, open ones are closed and evicted, if work waits for room or they fill the workers' records. A job now stays evicted when it is opened, until the store lacks some of it. Otherwise a late report could name tiles that have been deleted.
A first fix evicted a job without closing it, which left room promised to its keepers.

**Test.** `simulator.StoredImageInTheWay` and `simulator.RoomWithAStore.ADraftMakesWayForItsOwnRefinement`.

**Cost.** While work waits for room, a frame that has just ended may be fetched from the store.

**Attempts to break it.** An independent tester reports: Fetched, previewed and refined 24 frames on small disks while they were evicted, through two outages, an election and a deleted image; none was refused for long, and all were exact.

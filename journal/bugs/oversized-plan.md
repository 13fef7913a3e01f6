# Large scene records made a whole plan too big to send

**Status:** fixed. **Kind:** hang. **Reproductions:** `security/oversized-plan`, and finding 20 of `coordinator`.

**How it showed.** Beside 72 scenes of 12,800 shot images each, no job ran after an election. The leader built a plan of
33 MB for each worker, and dropped it.

**Cause.** A whole plan lists the images of every scene's shots, and those of every open job. Nothing bounded their
total.

**Fix.** The shots of all scenes may have 65,536 images, which is under 3 MB of a plan. They are shared among artists as
the other limits on scenes are. A job's plan lists its images only while it is traced. The plan's regions are bounded by
`--library-memory`, and its tiles by `kept_tiles`.

**Test.** `coordinator.SceneLimits.TheImagesOfAllScenesFitInAPlanAndOneArtistLeavesSome`. The reproduction holds, once
it names its blobs by SHA-256 and
writes the 64 bytes that an asset now has in the index.

**Cost.** A push beyond the limit exits 75. A plan is still one message: a farm of two workers with both its tiles and a
raised `--library-memory` full could pass 32 MB, which was not tried.

**Attempts to break it.** None yet.

# Large scene records made a whole plan too big to send

**Status:** fixed. **Kind:** hang. **Reproductions:** `security/oversized-plan`, and finding 20 of `coordinator`.

**How it showed.** Beside 72 scenes of 12,800 shot images each, no job ran after an election. The leader built a plan of
33 MB for each worker, and dropped it.

**Found by.** The independent review of 50a9a74 that covered security.

**Cause.** A whole plan lists the images of every scene's shots, and those of every open job. Nothing bounded their
total.

**Fix.** The shots of all scenes may have 65,536 images, which is under 3 MB of a plan. They are shared among artists as
the other limits on scenes are. A job's plan lists its images only while it is traced. The plan's regions are bounded by
`--library-memory`, and its tiles by `kept_tiles`.

**Test.** `coordinator.SceneLimits.TheImagesOfAllScenesFitInAPlanAndOneArtistLeavesSome`. The reproduction holds, once
it names its blobs by SHA-256 and
writes the 64 bytes that an asset now has in the index.

**Cost.** A push beyond the limit exits 75. A plan of over 16 MB goes in pieces, which are a new kind of message.

**Attempts to break it.** An independent review found that the reproduction passes vacuously unless its assets have 64
bytes. Mended, it holds, and its fifth scene is refused. By arithmetic, a few workers that keep all of a full farm's
tiles and regions could still be due more than 32 MB. So `Endpoint` now sends a large plan in pieces, up to 1 GB.
`protocol.EndpointTest.APlanThatIsTooLargeForOneMessageArrivesWholeOrNotAtAll` was seen to fail without that. No real
farm was given such a plan.

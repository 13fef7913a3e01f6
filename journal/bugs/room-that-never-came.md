# A push or a job was refused for room that the farm could have made

**Status:** fixed. **Kind:** hang. **Reproductions:** `--seed 91400112 --tight`, and the tests below.

**How it showed.** A push was told to try again in 10 s, again and again, while a removed scene that only an old job kept had its room. Once
that room was freed, the push exited 2 if it came in the second after. A job was refused for as long as another worker's disk could not be
written. And a scene that needed every worker exited 2 because one disk had just filled.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** Old jobs gave up their scenes only when blobs took half of the disks. A worker reported deleted blobs as gone before it measured
their room as free, so its disk seemed too small. The room of a failed disk counted as about to come back. A worker whose disk had no room
for a share counted as present.

**Fix.** A refusal for want of room also makes old jobs give up their scenes. What has been deleted counts as used until the next
measurement. Only workers that are down bring room back. A worker with no room to spare makes a refusal for memory one for now.

**Test.** `test_full_disks.SmallDisks.test_an_old_job_gives_up_a_removed_scene_whose_room_a_push_needs`, which was seen to fail by each of the
first two causes, `coordinator.RetentionTest.AJobDoesNotWaitForTheRoomOfADiskThatHasFailed` and
`coordinator.Placement.RefusesOnlyForNowWhileAWorkerHasNoRoomForItsShare`, which were seen to fail without the fix.

**Cost.** An image that is past `keep-images` may go sooner, if its scene has been removed or has had its day.

**Attempts to break it.** An independent review found one more refusal of the kind on a real farm. An artist's push that was over their share of the free disk was
told to try again for ever, while an old job kept a removed scene. Such a refusal now asks for room too.
`test_an_old_job_gives_up_a_removed_scene_whose_room_an_artists_share_needs` was seen to fail without that. The review found that the area's older
tests are as strict as they were, except that `test_a_full_farm_empties_itself` lets two old jobs stay while the farm is under half full, as the manual says they may.

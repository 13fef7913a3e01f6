# A scene that had lost regions could not be baked again on disks that had room for it

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** Two workers with 32 MB to spare lost their disks, and with them a scene of 21 MB. The command that had made it was now refused, and so its jobs could never resume. A push from a source was
refused in the same way, after it had been admitted, when it had to bake a few blobs again.

**Found by.** An independent reviewer, in an attempt to break [another fix](stale-room-refuses-a-push.md).

**Cause.** The leader keeps room for every region that a worker is to hold. The check before each round of a bake asked for that room a second time.

**Fix.** That check takes off the room that is kept for the lost regions of saved scenes, and a client does not ask for it once its scene has been admitted.

**Test.** `test_a_lost_scene_is_baked_again_in_the_room_that_is_kept_for_it` of `system.full_disks.SmallDisks`, which was seen to fail without the fix. The client's part has no test.

**Cost.** While a saved scene has lost regions, the bake of another may begin, and be refused only when it is pushed. A bake that was admitted, lost blobs and was then interrupted may still have to wait ten minutes to be resumed on such disks.

**Attempts to break it.** An independent review emptied both small disks under a paused job and killed the leader too, twice. The scene was accepted again from its recipe, and then from a baked folder, and its images were exact.

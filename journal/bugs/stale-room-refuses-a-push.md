# A push that fitted was refused for the room that its own source had just given back

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test, on a loaded machine.

**How it showed.** An artist's scene of 33 MB was refused by disks with 48 MB to spare, as taking over nine tenths of them. That was so in 2 of 24 pushes.

**Found by.** A developer or a reviewer of the fixes. Which of them was not recorded.

**Cause.** A worker measures its disk once a second. Just after a bake it may still report the chunks of the source, which it has deleted.

**Fix.** A heartbeat says how old its figure is. The leader refuses a push or a bake for want of disk only on figures that were measured after it first saw the shortage
(`DiskShortages`), or after 15 s. Until then the client asks again.

**Test.** `test_edits_of_a_scene_that_takes_most_of_the_room_are_not_refused` of `system.full_disks.Shares`, which was seen to fail without the fix, though only now and then.
`simulator.Stalls.APushIsNotRefusedForRoomThatHasJustBeenFreed` needs no race.

**Cost.** Such a refusal comes about 2 s later. Heartbeats have a new field.

**Attempts to break it.** An independent review found that the first fix, a wait of 3 s, covered only an artist's share. An operator's source of 33 MB was refused by disks with 40 MB to spare in 9 of 12 pushes,
and a push just after a file had been deleted was refused for good, with exit 2. The fix above covers those. Some of the nine had [another cause](lost-scene-needs-its-room-twice.md).
That fix made a bake that no worker's memory could hold wait for the disks too, and `system.farm_hostile.HostileClient` failed. Such a bake is again refused at once.

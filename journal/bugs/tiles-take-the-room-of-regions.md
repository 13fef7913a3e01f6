# In a handover to a small disk, tiles took the room of regions

**Status:** fixed. **Kind:** lost data. **Reproductions:** `core/tiles_take_the_room_of_regions`.

**How it showed.** Three workers with a scene of 31 MB and 70 MB of images were sent SIGTERM. The only heir had a disk of 70 MB. It ended with 55 MB of tiles, and 72 of 111 regions were lost.
So the scene needed a push, and until then no lost tile could be traced again.

**Found by.** Two independent testers of the core. The first left it as a lead.

**Cause.** Every last copy was sent whatever the room, and tiles came faster.

**Fix.** Until the regions and other blobs have been handed over, a tile's last copy takes only room that is not promised. After that it is sent whatever the room, since its size is an estimate that may be twice too high.

That alone still lost regions on an heir that had only just joined, for two reasons. No room was promised to a worker that had yet to report on the scene; now that of a last copy is.
And such a worker [loses the regions that overdraw its reserve](replaced-disk-is-filled.md), but a last copy was given back to it at once. That went on in every tick, so it was never told to fetch any, and only the slow copier of single blobs brought some. A last copy now stays where it is put.

**Test.** `simulator.Room.AnHeirThatCannotTakeEverythingTakesTheSceneBeforeTheTiles` and `coordinator.HeldSceneTest.AnHeirThatHasYetToReportIsPromisedALastCopyAndFetchesItIntoItsReserve`, which were seen to fail without the fix.

**Cost.** On a disk that is nearly too small, some tiles go about a second after the blobs and not beside them. Tiles that an heir took for an earlier notice still keep their room.

**Attempts to break it.** An independent tester reports: An heir with 26 MB to spare, with blobs damaged or deleted on all the leavers, and with a third worker dead; no tile or region was lost.

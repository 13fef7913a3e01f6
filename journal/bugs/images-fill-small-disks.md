# Accepted frames filled the smaller disks

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `coordinator/images_fill_small_disks`.

**How it showed.** Three frames left two small disks of four with 4 MB, while the large ones had 700.

**Found by.** An independent tester of the coordinators, on real farms.

**Cause.** Tiles were dealt by threads, and nobody was spared once half of the disks were cramped. The room was reckoned for two copies, whatever `--copies` said.

**Fix.** Each disk has an allowance of a job's tiles, and the room is reckoned for the farm's copies. See [the design](../one-ledger-of-room.md).

**Test.** `simulator.Room.TilesGoPastSmallDisksThoughHalfAreSmall`, `coordinator.RoomApart.ALargeDiskCountsOnlyAsFarAsOthersCanMatchIt`.

**Cost.** With three copies on three workers, the smallest disk limits the frames.

**Attempts to break it.** None yet by anyone but its author.

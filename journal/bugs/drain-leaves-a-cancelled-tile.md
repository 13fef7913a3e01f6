# A worker was called drained though its failing disk had the last copy of a cancelled job's tile

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `ferry_simulator --seed 97003883 --wrangler --faults failing-disk,one-way-cut`.

**How it showed.** In one of 5,000 new seeds, several disks gave errors at once, and a tile was reported to have lost both its copies. Its job was then
superseded, and one of those workers was drained. The drain ended, although that worker's disk still had the tile's state.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** A worker does not report a state that it cannot read. So [the drain of a failing disk](drained-too-soon.md) waited for every tile
that was short of a copy, but for a tile with none only if its job was open and would trace it again. A cancelled job will not.

**Fix.** Such a drain waits for every lost tile of every job. So that it ends though the disk never recovers, a cancelled or failed job that holds it up
expires as soon as it has had its five minutes. A worker also says when it has files of states that it cannot read, so one bad sector counts as a failing disk does.

**Test.** `simulator.Simulation.DrainsNoFailingDiskThatHasTheLastCopyOfACancelledJobsTile`, and
`coordinator.RetentionTest.ADrainWaitsForACancelledJobsLostTileUntilThatJobHasHadItsTime`, which was seen to fail without the fix. The seed has since taken
another course, and passes either way.

**Cost.** The drain of a full or failing disk may take five minutes more. It also waits for a finished image whose lost tiles cannot be traced again, until that image goes.
A heartbeat has one more field.

**Attempts to break it.** An independent tester read the change, and ran 150 new seeds of the simulator with the same faults, of which none failed. It was not
tried on a real failing disk.

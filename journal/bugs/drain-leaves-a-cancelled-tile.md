# A worker is called drained though its failing disk has the last copy of a cancelled job's tile

**Status:** open. **Kind:** broken promise. **Reproductions:** `ferry_simulator --seed 97003883 --wrangler --faults failing-disk,one-way-cut`.

**How it showed.** In one of 5,000 new seeds, several disks gave errors at once, and a tile was reported to have lost both its copies. Its job was then
superseded, and one of those workers was drained. The drain ended, although that worker's disk still had the tile's state.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** By reading: a worker does not report a state that it cannot read. So [the drain of a failing disk](drained-too-soon.md) waits for every tile
that is short of a copy, but for a tile with none only if its job will trace it again. A cancelled job will not.

**Fix.** None was tried. To wait for such a tile too is one line of `Job::count_relying_on`, but a disk that never recovers would then hold up its drain until
the cancelled job expires, and a drain must end. Left to try is to wait only for the five minutes for which a cancelled job is promised to stay, or to give the tile up for good
before the drain ends.

**Test.** `simulator.Simulation.DrainsNoFailingDiskThatHasTheLastCopyOfACancelledJobsTile`, which is marked as expected to fail.

**Cost.** None yet.

**Attempts to break it.** None yet.

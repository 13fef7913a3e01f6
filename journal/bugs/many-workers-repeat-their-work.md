# Many workers on few cores traced the same pieces over and over

**Status:** open. **Kind:** hang. **Reproductions:** `stress/many_workers_repeat_their_work`.

**How it showed.** With no fault, 100 workers of 96 MB on three cores cast over five times a frame's rays, and recorded none of it. `explain` said that 6% of the paths were traced twice.

**Found by.** An independent tester of load and size.

**Cause.** There all pieces are out at once, and end together after half a minute. A tile that got another first keeper meanwhile lost all its work, and tiles kept moving.

- Equal workers were relieved, since the usual speed was that of whichever had just had a core to itself.
- Each one that came back had all the tiles dealt again.
- After 30 s with no count, the keepers were blamed, and their tiles moved too.

Besides, a keeper with no piece of its own gave out all its stolen pieces again after 1.5 s, which was up to 35% of the frame.

**Fixed so far.** The usual speed is one that lasts, so equal workers are seldom relieved.

**What is left.** A tile that does move still loses its work, and `explain` does not count that. [The attempt at the rest](../work-under-way.md) is bcb50828 and the two commits before it.

**Test.** `SpeedsTest.IsNotMisledByWorkersThatHaveACoreToThemselvesInTurn` and `SpeedsTest.LeavesAloneTheBusiestOfEqualWorkersThatShareCores`. What is left is shown by `WorkUnderWay.OutlastsTheDealingOfTilesToNewcomers` of that attempt, which needs its counter.

**Cost.** None is known.

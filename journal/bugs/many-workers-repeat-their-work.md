# Many workers on few cores traced the same pieces over and over

**Status:** fixed. **Kind:** hang. **Reproductions:** `stress/many_workers_repeat_their_work`.

**How it showed.** With no fault, 100 workers of 96 MB on three cores cast over five times a frame's rays, and recorded none of it. `explain` said that 6% of the paths were traced twice.

**Found by.** An independent tester of load and size.

**Cause.** There all pieces are out at once, and end together after half a minute. A tile that got another first keeper meanwhile lost all its work, and tiles kept moving.

- Equal workers were relieved, since the usual speed was that of whichever had just had a core to itself.
- Each one that came back had all the tiles dealt again.
- After 30 s with no count, the keepers were blamed, and their tiles moved too.

Besides, a keeper with no piece of its own gave out all its stolen pieces again after 1.5 s, which was up to 35% of the frame.

**Fix.** [A tile's work moves with it](../work-under-way.md), the usual speed is one that lasts, and deals are spaced by progress. A keeper that has seen no piece end tries one again before the rest. `discarded_paths` counts what is still thrown away, and `explain` shows it.

**Test.** `TileMovesTest`, `WorkUnderWay.OutlastsTheDealingOfTilesToNewcomers`, `SpeedsTest.IsNotMisledByWorkersThatHaveACoreToThemselvesInTurn`, `SpeedsTest.LeavesAloneTheBusiestOfEqualWorkersThatShareCores`, `TileSchedulerTest.AKeeperThatHasSeenNoPieceEndTriesOneAgainBeforeTheRest` and `JobAccounts.CountsDiscardedWorkWhetherItIsReportedOrOnlyShowsAsASurplus`.

**Cost.** One call to each former keeper when tiles move. One that is frozen holds those tiles up for 2 to 10 s. A newcomer may only steal for a while.

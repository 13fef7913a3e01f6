# The fold of a light cache grew with the square of its paths

**Status:** fixed. **Kind:** slowness. **Reproductions:** `limits/light_cache_fold_grows_with_the_square`.

**How it showed.** With 16 light groups, two workers of 512 MB folded a million paths in 6 CPU seconds, and four million in over 100. The job meanwhile said that it had got nowhere.

**Found by.** An independent tester of the limits.

**Cause.** A keeper held only the cells that fitted its room, so it read all its tiles again in each round, and the rounds grow with the paths. It also dropped what it had read when the leader's patience ran out.

**Fix.** A keeper [sorts its sums on its disk](../linear-fold.md), and keeps them for the leader's next try. A long fold gives that as the job's reason.

**Test.** `CellFolderTest.*`, which takes the tiles away after the first round.

**Cost.** A fold that does not fit in memory writes about 10 bytes a path to the disks, and deletes them.

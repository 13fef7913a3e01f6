# A job that made way for another left its artist far behind

**Status:** open. **Kind:** other broken promise. **Reproductions:** `ferry_simulator --flood --faults kill-leader,kill-worker --seed 87`, at ba2bd358.

**How it showed.** `ferry_simulator --flood --faults kill-leader,kill-worker` found one artist 24 s ahead of another in 1 or 2 seeds of 60.

**Found by.** The simulator.

**Cause.** A sound job with long paths starved one that was ahead of it for 10 s, and then rested for 30.

**Fix.** It rests only for as long as it ran. That mended the two seeds that were traced, but about one in 80 still ends with the same message, for another cause.

**What is left.** In seed 87 the artist's one job never rested, and was first in every worker's lineup for the last 45 s. But it has few tiles and long paths, so it never has more than a few hundred rays to cast, and fills a fifth of the threads.
The flood gets what it leaves, and the check allows only twice as much. The flood's first passes also go ahead of it. Limiting those to 3 s out of turn did not mend the seed, and was not kept.

It needs no fault. A frame of one tile with subsurface walks took 12 s on three idle workers, of which it filled under a third. Beside a flood it took 31 s, and the flood had six times its thread time.
Each of its rays waits, at every hop, for the turns that are under way. Holding threads idle for it would mend the shares, at the cost of every other job, and has not been tried.
To queue no turn of the flood's behind those that are running was tried, and changed nothing: the flood was 53 and 26 s ahead in the two tests, against 46 and 26. The small frame keeps about one thread of nine busy,
so the check can hold only if most of the farm stands idle.

**Test.** `simulator.LongPathsBesideAFlood.GetTheirArtistsShare` and `simulator.FewTilesBesideAFlood.GetTheirArtistsShare`, which are marked as expected to fail.
The second stands for seed 2 of `simulator.Simulation.SharesTheFarmBesideAFlood`, which ended with this message at 98a71f27. That seed's job had eight tiles and only three bounces, did not rest, and gained a tenth of its samples in 55 s.
The script has the same shot with one tile, so long paths are not needed. Seed 2 is back in its test, where it must keep every promise.

**Cost.** A job that is starved gets half of the time, and not three quarters.

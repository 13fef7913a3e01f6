# Twelve small frames on a simulated farm that is short of memory outlast their time

**Status:** open. **Kind:** slowness. **Reproductions:** `ferry_simulator --verbose --seed 1229`, at a2928fd1.

**How it showed.** Four artists order three frames each, of two scenes that do not fit in the workers' memory together. The faults end after about 180 s. 6,766 s later one job is still running, at 73%.
No image is wrong, and the job has never stood still for as long as the simulator allows. The same seed passed just after a33d1f8d, but its test took three times as long as any of its siblings.

**Found by.** The suite of mixed faults.

**Cause.** Not found. The two scenes take turns, and jobs are often stopped for others. Each stop [discards the rays in flight](stops-outrun-long-paths.md), and [tiny workers](tiny-workers-outlast-the-simulator.md) have few in flight.
Nobody has checked whether 20354d84 was much quicker with this seed. If it was, suspect [the smaller pieces](../work-in-seconds.md) or [the roll call](../roll-call.md).

**Fix.** None was aimed at it. The seed ends in time at 626d3a7d, where [stopped jobs are held](../holding-a-stopped-job.md) and [links send less often](../fewer-rays-and-messages.md). That is one run, and any change to the roles acts like a new seed, so the bug stays open.

**Test.** `simulator.Simulation/MixedFaults.KeepThePromises/5` has this seed, which is no longer marked as expected to fail. Its limit, workload and seeds are as they were.

**Cost.** None.

**Attempts to break it.** An independent tester ran the seed with the roles of 0452dc73 in eight timings (`FERRY_SIMULATOR_TIMING` from 0 to 7). All ended in time, so taking the mark off was right, and made the test stricter.
The farm still crawls: the runs took from 69 to 115 simulated minutes, and the one that first failed was stopped after about 116. So another timing may fail again.

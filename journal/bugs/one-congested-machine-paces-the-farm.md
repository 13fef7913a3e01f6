# One congested machine set the pace of the whole farm

**Status:** fixed. **Kind:** slowness. **Found by** [a run on 400 workers](../wide-runs.md).

**How it showed.** `market` took 101 s on one farm, and 233 s on the next, on the same machines. The links of one machine had round trips of 100 to 400 ms, and the workers were idle for 57% of the time.

**Cause.** A parcel always took the same corner of the grid, so nearly every home had rays that waited at that machine, and filled up with them. And the leader weighs workers by CPU time,
so it saw no reason to take hot regions from a worker that was waiting for its network.

**Fix.** Each batch tells the mean round trip of its sender's links. Parcels leave a congested corner by degrees, and a congested worker reports other workers' rays as dearer.
In the load simulator, with `market --workers 64 --workers-per-machine 2 --width 1280 --height 720 --spp 32 --no-textures`:

| | Before | After |
|---|---|---|
| All machines alike | 17.0 s | 17.0 s |
| `--slow-port 6`: one of 32 is six times as slow | 55.3 s, 71% idle | 21.1 s, 28% idle |

The two parts were not timed apart. The slow machine's own tiles still hold up the first whole preview, which came after 19.9 s and not 3.3.

**Not chosen:** relieving a congested worker, as a straggler is. Its regions would move to their second holders, who at a cold start are as congested, by serving replicas.

**Test.** `worker.BatchRouter.ParcelsGoRoundACongestedRelay`.

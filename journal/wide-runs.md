# 400 workers on real machines, by turns with 50a9a74

**Date:** 2027-01-08.

## After the fixes to links and to the clamp

**The questions,** written before the machines were started. One machine cannot answer them: the small packets, the idle tail and the restarts
of tiles were seen only with 400 workers behind a real network.

1. Do new lights, a cold frame, `market` and generating each take at most 1.35 times as long as at 50a9a74?
2. Does any frame end with an idle tail, or start a tile again with no fault?
3. Does `ferry verify` check its sixteen crops of a 100 GB scene in 30 s, and are they exact?

**Method.** 400 workers of one thread and 3.5 GB on 50 eight-core AMD virtual machines behind a tunnel, with TLS. Caps were watched, not enforced. The harbor had 100 GB, and frames were 3840 x 2160 x 64.
Each turn was a new farm, in the order of the columns. The hosts were busy: 50a9a74 took 18 s for the frame that had taken it 12, and four machines lost up to 45% of their cores.

| Seconds | 7447359e | 50a9a74 | 7447359e | 50a9a74 | Worst over worst |
|---|---|---|---|---|---|
| Generating | 130 | 95 | 120 | 102 | 1.27 |
| Cold | 33.6 | 25.7 | 30.5 | 26.4 | 1.27 |
| New lights and a new seed | 22.7, 21.0 | 18.8, 17.7 | 21.8, 19.7 | 18.7, 18.6 | 1.21 |
| `market` | 101.5 | 75.4 | **232.9** | 81.3 | **2.9** |

1. **Outdoors, yes. `market` is unstable,** so the third turn was not run. In its bad run one machine's links had round trips of 100 to 400 ms. A fiftieth of all rays is relayed there, so every home
   filled with rays that waited for it: workers were idle for 57% of the time, 52 million rays were returned, and a path made 4.9 hops in place of 3.3. They also copied only 81 GB of replicas, against 128 to 148.
2. **No idle tail:** the last twentieth of the samples took 1 to 3 s, and no link broke. One piece started again after a silence, in the bad `market`.
3. **Yes.** Sixteen crops took 15.8 s and read 2.8 GB. Four crops of each frame of the second turn were exact too.

Generating waits for the slowest disk. Most machines had written their share after 12 s, and then waited a minute for two that wrote 60 MB/s.

## With one tree, packed regions, kept hits and eager replicas

**The questions,** written before the machines were started.

1. Is `market` now steady, and are all four of the rows above within 1.35 times 50a9a74, in three turns each?
2. Do 400 workers that all want one hall get it soon enough, over a real network, for `market` to take 30 s and then 24?
3. Does a new view take 10 s, new lights 6, a cold frame 14, and a quarter of the samples with denoising 5? Those are for machines on which 50a9a74 takes 12 s.
4. Does the loss of the hottest machine, or the leader's, cost 3 s at most?

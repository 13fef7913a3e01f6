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

**Method.** As above, on other machines of the same kind, which were quiet. Six new farms ran by turns, 532f0279 first. That commit has hair, but no subsurface, motion or volumes.
Its regions are smaller, so a harbor of 100 GB has finer textures than at 50a9a74.

| Seconds | 532f0279 | 50a9a74 | Worst over worst | Aim |
|---|---|---|---|---|
| Generating | 56, 58, 61 | 47, 57, 58 | 1.05 | |
| Cold | 22.7, 23.2, 23.6 | 19.0, 19.4, 19.6 | 1.20 | 14 |
| New lights and a new seed | 15.5, 15.1, 15.2, 16.1 | 13.2, 13.0, 13.1 | 1.22 | 10 |
| New lights, the same seed | 12.2, 12.0, 11.9, 12.6 | 13.1, 12.4, 12.3 | 0.96 | 6 |
| `market` | 60.9, 60.9, 61.3 | 55.8, 53.8, 54.4 | 1.10 | 30 |
| `market` again | 40.7, 40.3, 42.3 | not run | | 24 |
| `aerial`; `street`; `waterfront` after those | 19.2, 19.3; 21.4, 21.9; 18.8, 20.2 | not run | | 10 |
| A quarter of the samples, denoised | 11.2, 11.4 | | | 5 |
| The hottest machine frozen half-way | 21.3 | not run | | 3 more |

The fourth run of each relight was profiled.

1. **Yes.** `market` is steady to 1%, now that a congested relay is worth a replica. In 27 frames with no fault, no path timed out, no link broke, and the last twentieth of the samples took at most 1.2 s.
   Some messages still waited over a second, most of them in the first frame of a farm or of a view. Two crops of each frame of the second and third turns, 16 frames, were exact.
2. **No.** Hops fell from 3.1 to 0.9 a path, but workers copied 263 to 274 GB in place of 118, and a path cost 37 µs in place of 29. Once the copies are there it takes 41 s, of which 68% is rendering. So
   24 s needs a faster kernel even with no network at all.
3. **No, all four are missed.** The frame has 531 million paths, so on 400 cores 10 s allows 7.5 µs a path and 6 s allows 4.5, if no core ever waits. A path takes 8.8 to 9.2 µs, and 6.8 to 7.0 with 53% of the rays reused. 50a9a74 took 7.5.
   The caster has 30% of the cycles (20% with reuse), the system's kernel 10%, libc 5% and the tunnel 3%. Nothing else has over 2.5%. Workers were held up for 13% of the time, and idle for 7%.
   Denoising takes 6 s of its 11. A cold frame's first preview got worse: 18 to 20 s, from 9.
4. **No.** The one run took 6 s more than a relight with a new seed. It followed `market`, though, and such a frame takes 19 to 20 s with no fault. The leader's loss was not run.

The wrong guess was that replicas and hops were most of the gap. Outdoors, hops halved and the frame did not get faster. What is left is the cost of a path, which is spread flat.

**A second run's questions,** written before it too.

5. A cold frame copies little in its first 4 s, and `market`'s threads retry deferred rays for 20 s. Does either restraint pay?
6. What do the price of replicas and the order of patches each gain, and what do gathered tile states?
7. Do the production shots and a store run at this size at all?

## With proxies for pages, a faster path, the production shots and a store

**The questions,** written before the machines were started. Each is an aim that is stated for 400 workers on real machines.

1. How far is each row of the main job from its aim now, in three turns with 50a9a74, and what does the loss of a machine cost?
2. How long do the five production shots take, and do smaller windows and turns end their idleness?
3. With a store: what does a warm frame lose, what does the loss of a quarter cost, and how long does the first frame take on empty workers?

# 400 workers on real machines, by turns with 50a9a74

**Topic:** Measurements. **Question:** How fast is the main job on 400 workers, beside 50a9a74? **Answer:** Every run on real machines is listed. **Key number:** –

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

**Method.** As above, on Zen 4 machines, where the code of the last runs took 21.9 s for the frame that had taken 15.5. Every figure is one run, of a build with switches that was not committed.

1. **They end the wait,** and the cold preview went from 26 s to 10 ([page-proxies.md](page-proxies.md)). What is left of it is copying: the first pass needs some 30 GB of replicas, and the farm copies 8 GB a second.
2. **Nearly:** 2.4 s, from 4.5.
3. Denoising is the library's convolutions, and then the fetching ([denoising-on-the-farm.md](denoising-on-the-farm.md#on-real-machines)). A draft takes 0.25 s to start and 0.4 to trace. Its last rays then take 0.5 s,
   mostly for texture pages, and the client 0.15. Nothing that was tried shortened it.
4. **18 ms, so yes** ([eager-replicas.md](eager-replicas.md#on-real-machines)).

**A second run's questions,** written before it too.

5. A cold frame copies little in its first 4 s, and `market`'s threads retry deferred rays for 20 s. Does either restraint pay?
6. What do the price of replicas and the order of patches each gain, and what do gathered tile states?
7. Do the production shots and a store run at this size at all?

The restraint of the first pass made no difference that could be seen, fewer retries made `market` slower, and a lower price changed nothing. The order of patches was not run alone. [Gathered states](gathered-states.md) save 0.1 s.
The production shots ran, and were [half idle](costly-paths.md). The store ran only on 16 workers.

## With proxies for pages, a faster path, the production shots and a store

**The questions,** written before the machines were started. Each is an aim that is stated for 400 workers on real machines.

1. How far is each row of the main job from its aim now, in three turns with 50a9a74, and what does the loss of a machine cost?
2. How long do the five production shots take, and do smaller windows and turns end their idleness?
3. With a store: what does a warm frame lose, what does the loss of a quarter cost, and how long does the first frame take on empty workers?

**Method.** As above, but on Zen 3 machines, which lack AVX-512. 50a9a74 took 15.2 to 16.9 s for a warm frame, so the aims are scaled by 1.35. Each build had one farm, whose nodes were all restarted for each turn;
only the first turn of 50a9a74 followed its generating. The order was old, new, old, new, new, old. **The first two new turns were bd6c4a84, and the third 2cc36bb0,** which has the fix to the heap below. The second was profiled.

| Seconds, and in brackets the first preview | New | 50a9a74 | Worst over worst | Scaled aim |
|---|---|---|---|---|
| Cold | 25.6, 24.6, 24.0 (8.4, 10.2, 10.4) | 24.1, 23.2, 23.1 (12.2, 13.1, 12.5) | 1.06 | 18.9 |
| New lights and a new seed | 17.4, 15.4, 16.2 (1.9, 1.6, 1.7) | 16.9, 16.7, 16.7 (3.7, 4.6, 4.2) | 1.03 | 13.5 (2.7) |
| New lights, the same seed | 11.7, 11.3, 11.3 (1.5, 1.2, 1.3) | 16.0, 15.2, 15.7 (4.1, 4.9, 3.7) | 0.73 | 8.1 (2.7) |
| `market` | 72.7, 70.4, 67.1 (15.6, 15.4, 15.0) | 70.8, 66.8, 73.3 (15.5, 13.6, 32.9) | 0.99 | 40.5 |
| `market` again | 51.2, 49.6, 48.2 (3.5, 3.0, 3.5) | not run | | 32.4 |
| `aerial` after those | 21.3, 20.8, 20.4 (3.5, 4.5, 3.8) | not run | | 13.5 |
| `street` | 19.6, 19.3, 18.3 (4.4, 4.4, 4.9) | not run | | 13.5 |
| `waterfront` | 19.5, 19.8, 18.1 (1.8, 1.7, 1.8) | not run | | 13.5 |
| Two drafts in each turn | 1.3 to 1.5 | not run | | 0.95 |
| A quarter of the samples, denoised | 11.9, 11.7, 10.5 | | | 6.8 |

1. **Only the preview of a view that the farm has seen meets its aim.** Every whole frame misses, by 1.3 to 1.8 times. In the last runs the first four ratios were 1.20, 1.22, 0.96 and 1.10. The two harbors
   are not equal work: with its finer textures the new one fetched 10 GB of pages for a cold frame and 40 for `market`, against 2 and 3. No path was traced twice in a new turn.

   | One frame of 2cc36bb0, each time for another artist, in this order | Seconds |
   |---|---|
   | No fault; and in the third turn | 17.0; 16.2 |
   | The leader and its etcd member killed after 8.4 s | 15.4 |
   | The hottest machine's workers frozen after 7.6 s | 20.0 |
   | Those killed after 14.8 s, just before the end | 17.2 |

   The four images were equal in every bit to the turn's. A kill costs under 2 s. **A freeze costs 3 to 4.6 s, and misses,** since 3 s pass before a worker whose port still answers is given up. A frozen leader
   and a machine that loses power were not run.

**The roofline,** from the third turn's accounts. Rendering is tracing, shading and filtering, so its row is the frame's time if nothing else cost anything.

| Seconds on each of 400 cores | Cold | New seed | Same seed | `aerial` | `market` | Again |
|---|---|---|---|---|---|---|
| Rendering | 11.6 | 9.7 | 5.7 | 11.2 | 32.4 | 29.9 |
| Rays, sockets and messages | 3.4 | 1.8 | 1.5 | 2.5 | 12.5 | 6.9 |
| Loading regions, and fetching pages | 1.6 | 0.5 | 0.3 | 1.3 | 4.6 | 0.7 |
| The film, and other work | 0.6 | 0.5 | 0.4 | 0.5 | 1.8 | 1.3 |
| Held up, by the tunnel or the host | 3.2 | 2.6 | 1.7 | 3.1 | 10.4 | 8.2 |
| Idle | 3.4 | 0.8 | 1.4 | 1.5 | 5.2 | 0.9 |

Rendering and being held up together take over nine tenths of the scaled aim in every column but the first. So on such machines those aims need a cheaper path, whatever the farm does.

**The profile** of a warm frame with a new seed, as shares of all cycles on five machines: the caster's loop 32%, entering instances 3.7%, the map's nodes 3.6%, `find_uvs` 2.9%, `find_local` 1.7%, the system's kernel 8.4%, the tunnel 4.3%,
libc 3.2% and TLS 1.1%.

**Later frames were slower than early ones.** Once kept hits had filled their room, every piece that a new view took from an old one had the heap trimmed, on the compute thread, ten times a second. "Other work" in the last `waterfront` was
538 and 575 core-seconds, and 56 with the fix. malloc's own search of a fragmented heap took a further 4% in that profile, and was left as it is.

### The production shots

They ran at 2cc36bb0, in the order of the rows, after a restart. Generating took 79 s. Each figure is one run. A machine was lost during the final of `tavern`, which nobody had planned, so the later frames had 392 workers.

| Seconds; first preview; rendering alone, on 400 cores | Working frame of a new view | Final | Aims, not scaled |
|---|---|---|---|
| `regatta` | 17.2; 16.5; 4.0 | 80.5; 76.5; 48 | 12, 60 |
| `tavern` | 16.3; 15.6; 4.7 | 123.4; 13.6; 54 | 12, 60 |
| `grove` | 6.4; 5.3; 3.5 | 59.2; 3.9; 49 | 12, 150 |
| `cloud` | 39.5; 22.2; 11.5 | not run | 12, 150 |
| `fur` | 25.9; 21.8; 11.0 | not run | 12, 150 |

**Only `grove` meets its aims, and no first preview comes near 2 s.** A working frame waits for [its longest paths](costly-paths.md). The two slow finals show [a bug](bugs/long-paths-are-taken-for-lost.md). There was no time
for the other two, whose rendering alone would take about three minutes each. Two crops of each frame were exact, except that the check of `cloud` was stopped after a minute, with no verdict.

### The store

**None of its three rows was measured,** because the scene never got into the store. SeaweedFS ran on eight machines of four cores and 16 GB, each with a volume server and an S3 gateway, with no limit set on uploads. Two had lost a third or more of their
cores to the host. The running farm was given the store, and sent it 0.35 GB a second, with many calls timing out after 20 s. The gateways grew to 10 to 14 GB, and the kernel killed six of the store's processes for lack of memory. They were
started again, but the store stayed at 63 of 100 GB, and the time was up after seven minutes. A second machine of workers was lost meanwhile. `ferry status` said all along that the store was in trouble.

The likely cause is that 400 workers upload at once, and repeat calls that the store is still working on. It was not confirmed. On 16 workers and two such servers, a frame that lost half the workers and their disks took 19.5 s, and four crops of it were exact.

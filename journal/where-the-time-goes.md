# Where the time goes, at the studio's size

**Topic:** Measurements. **Question:** How far is the main job from the hardware's limit, and why? **Answer:** A warm frame takes 1.6 times its rendering, and a cold or closed one 2.6, because copies fill the ports. **Key number:** 10.0 to 11.7 s for a new seed, against a limit of 7

**Date:** 2027-01-10.

**The questions,** written before the machines were started. No smaller farm can answer them: `wide` has the studio's number of workers, but eight of one thread share each machine, and
its scene is a fifteenth of the size.

1. How long does each kind of frame take with 1.5 TB on 400 workers of four threads, beside the time that its rendering alone needs?
2. When have half of the workers started and finished, when nine tenths, and when the last? What do they do until then, and why are the last ones last?
3. What does a lost machine cost?
4. What are the workers' loops doing in a frame that hardly hops?

## Before the round's speed work

**Method.** 7d679a49 ran `bench/main_job.py studio`: 1.5 TB and 2 G triangles, at 3840 x 2160 x 256. There were 400 workers of four threads and 14 GB on 200 eight-core AMD virtual machines, with TLS and no store.
Caps were watched and not enforced, and no worker passed 7.4 GB. The machines' traffic passes through a tunnel on their own cores, and their hosts are shared. Generating took 296 s.

**The limit** is the CPU time of the frame's tracing, shading and filtering, as `ferry explain` measured it, spread evenly over the 1,600 threads. So it is the limit of this kernel on these cores, and a faster kernel lowers it.
The other columns come from `bench/watch_machine.py`, which read each thread's time ten times a second. Times are seconds after the submit. The five shares are of all the threads' time until nine tenths of the workers had finished.
"Messages" is all of a worker's loop, which also adds up results and handles pages. "No core" is time that the host or the tunnel took.

| Frame | Wait, s | Limit, s | Started: half, 90%, last | First picture | Finished: half, 90%, last | On the farm's disks | Computing | Messages | Disk | No core | Idle | Idle mostly | The last tenth over the rest: work, CPU time a ray, no core |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| cold farm | 24.5 | 9.2 | 0.5, 1.2, 1.3 | 1.2 | 22.0, 22.2, 23.1 | 23.9 | 46% | 10% | 7% | 10% | 28% | for rays | 0.93, 1.09, 1.32 |
| new lights, new seed | 11.7 | 7.0 | 0.5, 0.6, 0.8 | 0.3 | 10.5, 10.7, 11.2 | 11.4 | 69% | 7% | 2% | 16% | 5% | for rays | 0.99, 1.25, 1.10 |
| new lights, same seed | 9.6 | 4.6 | 0.3, 0.4, 2.8 | 0.2 | 8.2, 8.5, 9.0 | 9.4 | 57% | 8% | 2% | 17% | 16% | for rays | 1.04, 1.19, 1.15 |
| new lights, new seed | 10.6 | 6.8 | 0.4, 0.4, 1.9 | 0.2 | 9.7, 9.8, 10.0 | 10.4 | 73% | 6% | 2% | 16% | 3% | for rays | 1.01, 1.02, 1.06 |
| new lights, same seed | 8.5 | 4.4 | 0.3, 0.3, 4.7 | 0.2 | 7.4, 7.6, 8.1 | 8.3 | 61% | 8% | 2% | 17% | 12% | for rays | 0.96, 1.21, 1.32 |
| draft, idle farm | 1.3 | 0.2 | 0.2, 0.3, 0.9 | 0.8 | 0.6, 0.7, 0.9 | 0.9 | 25% | 7% | 1% | 7% | 60% | for rays | 0.78, 1.26, 1.51 |
| draft, idle farm | 1.2 | 0.1 | 0.3, 0.3, 0.9 | 0.8 | 0.6, 0.7, 0.9 | 0.9 | 23% | 5% | 1% | 7% | 63% | for rays | 0.80, 1.34, 1.52 |
| aerial after other views | 19.5 | 10.2 | 0.4, 0.5, 5.0 | 0.3 | 18.0, 18.5, 19.1 | 19.3 | 59% | 9% | 3% | 13% | 16% | for rays | 1.06, 1.07, 1.05 |
| street after other views | 15.8 | 9.2 | 1.0, 1.2, 12.5 | 0.5 | 14.2, 14.3, 15.4 | 15.4 | 66% | 6% | 1% | 9% | 18% | for rays | 0.96, 1.02, 1.27 |
| waterfront after other views | 11.1 | 6.8 | 0.3, 0.4, 0.5 | 0.2 | 9.9, 10.0, 10.8 | 10.9 | 72% | 7% | 2% | 14% | 6% | for rays | 0.95, 1.35, 1.55 |
| market, 256 samples | 81.6 | 31.8 | 0.7, 1.0, 1.5 | 0.5 | 76.7, 78.0, 80.3 | 81.4 | 46% | 14% | 1% | 10% | 28% | with a full home | 0.89, 1.04, 1.14 |

The first set of frames lost its records, because the watcher ended when a thread did. The workers were then restarted for the frames above. The first set's waits were:

| Frame | Seconds |
|---|---|
| Cold | 22.7 |
| A new seed | 10.9, 10.0, 10.4, 10.9 |
| The same seed | 7.4, 8.0, 8.2, 9.0 |
| A draft | 1.0, 0.9 |
| `aerial`; `street`; `waterfront` | 20.3; 15.0; 11.8 |
| `market` | 73.4 |
| A new seed, with one machine cut off after about 5 s | 12.1 |

The frame that lost a machine equalled the whole image of the one that did not. Two crops of four pixels were exact in each of four frames of the first set. None of the second set was checked.

### What the table says

- **There is no long tail in a final.** The last worker finishes 0.2 to 1.1 s after nine tenths have, and 2.3 s in `market`. The last tenth have no more work than the rest. Their rays cost up to a third more, and they lose up to half as much again to their hosts.
- **A warm frame is busy.** It computes for 69 to 73% of the time, and the hosts and the tunnel take 16%. So only less work for each path will shorten it: a faster kernel, or the light cache.
- **A cold frame and a new view wait for copies.** The cold farm's threads were 20 to 50% busy for 14 s, while 125 GB of replicas and 18 GB of pages moved. In `market` they were 20 to 50% busy for 45 s, while 383 GB moved, and then 58% busy. `street` hardly hops, and still ran at a quarter of its speed for 3 s while 13 GB of pages came.
- **With the same seed the farm sags,** from 72% busy to 50% over the frame's second half. A new seed stays at 77%.
- **A draft is all start and tail.** Its tracing is over after 0.45 s, its last tile is on disk after 0.9, and the client adds up to 0.4.
- **Some workers start very late,** up to 12.5 s into `street`, and the first whole preview waits for them. The cause was not traced. The pilot picture came within 1.2 s in every frame.
- **A lost machine cost 1.2 s,** in one run, and it was not the hottest machine.

### What a hop costs

`perf` watched one machine. The figures are percentages of all its cores.

| | `street` | A new seed | The same seed | `market` |
|---|---|---|---|---|
| The workers' loops | 7.3 | 8.7 | 7.2 | 20.0 |
| Of which the system, mostly for sockets | 2.3 | 2.4 | 2.2 | 4.3 |
| Of which the C library, mostly copying and allocating | 1.5 | 2.0 | 1.6 | 5.0 |
| Of which encryption | 0.3 | 0.5 | 0.5 | 1.1 |
| The tunnel | 3.0 | 3.1 | 3.9 | 5.2 |
| The system's clearing of fresh pages, on the compute threads | 7.6 | 1.0 | 5.5 | 0.8 |

`street` sends nearly as many messages as a frame that hops ten times as much: 1.8 M against 2.1 M. Every one of a worker's 39 links sends four times a second, which alone is 0.9 M in that frame, and it has 13 GB of pages to fetch.
So its sockets' time is that of its pages and of the links' pace, and not of its rays.

A hop is 60 to 90 bytes of ray and 14 to 30 of results. At 100 ns for the ray's packing and 1 ns a byte for each of two crossings, its floor is about 0.3 µs, and 0.2 with no relay. That is an estimate. In `market` the loops took 4.2 µs a hop, with the replicas' and pages' bytes counted in.
A profile of the loops of 30 local workers was flat: sending 14%, receiving 8%, waiting and waking 7%, the allocator 9%, copies 5% at a dozen places, adding up results 4%, and counting the rays of runs 3%.
Removing every copy and allocation would gain 2% of a warm frame and 5% of `market`.

**Rows of the grid were not made machines.** That gained 13 to 34% in simulated cold frames with eight workers on a machine. With two on a machine it would give each worker 200 links in place of 39, and messages are most of a link's cost. The manual already says to run one worker on a machine.

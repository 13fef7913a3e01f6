# 400 workers with trunks and a slow start, by turns with 0.2.0

**Topic:** Measurements. **Question:** What do trunks, a slow start, the cheaper path and a frame that does not wait for its pilot gain together on a real network? **Answer:** About a tenth, which one run cannot tell from the hosts' noise, and a third fewer messages. **Key number:** A new `tavern` takes 16.6 s against 18.7, and a new `regatta` 15.4 against 15.2

**Date:** 2027-01-10.

**The questions,** written before the machines were started. [Trunks](trunks.md) are meant for ports that are at their limit, and one machine has no such ports, so their gain is so far only simulated. `wide` is the smallest size that has the studio's 400 workers.

1. Is a new production view sooner than with 0.2.0 on the same machines, and is its picture exact?
2. How much of the cheaper path shows in a warm frame, with a new seed and with the same?

## The run

400 workers of one thread and 3.5 GB ran on 50 eight-core virtual machines, with TLS and no store, as in [the last run](wide-beside-the-release.md). 0.2.0 generated the scene and took the first turn.
Every process was then killed, and d319eae2 was started on the same disks, so the second turn was also an upgrade.

    bench/main_job.py wide-production generate cold relight drafts working --repeats 1 --shots regatta tavern

**There is one run of each frame, and 0.2.0 always went first.** The machines could not be had for longer. Two turns of one build have differed by a tenth before.
All the frames are of the harbor with its production, so `waterfront` costs twice what it does at `wide`, and it had already copied some of what `regatta` needs. No time here can be compared with the last run's.

| Frame | Wait, s: 0.2.0 | d319eae2 | Times as fast | First picture, s: 0.2.0 | d319eae2 | Millions of messages: 0.2.0 | d319eae2 | CPU s: 0.2.0 | d319eae2 |
|---|---|---|---|---|---|---|---|---|---|
| `waterfront`, cold | 55.6 | 52.6 | 1.06 | 45.2 | 2.3 | 11.0 | 7.6 | 15,613 | 14,988 |
| A new seed | 43.3 | 37.4 | 1.16 | 11.9 | 0.5 | 8.1 | 5.3 | 12,089 | 11,715 |
| The same seed | 34.4 | 31.4 | 1.10 | 6.7 | 1.9 | 8.4 | 5.2 | 9,824 | 9,753 |
| A draft | 3.0 | 2.4 | 1.22 | 2.6 | 0.4 | 0.86 | 0.50 | 430 | 411 |
| `regatta`, a working frame of a new view | 15.2 | 15.4 | 0.98 | 14.9 | 1.5 | 5.1 | 3.3 | 2,952 | 2,908 |
| `tavern`, the same | 18.7 | 16.6 | 1.12 | 17.5 | 1.0 | 7.2 | 4.1 | 4,356 | 3,968 |

One crop of each of d319eae2's six frames was exact. The same seed reused 43% of its rays, against 45%. No worker passed 2.1 GB.

## Where the time goes at d319eae2

These shares are the workers' own accounts, from `ferry explain`. The limit is the frame's tracing, shading and filtering, spread evenly over 400 threads.

| Frame | Wait, s | Limit, s | Rendering | Network | Waiting for rays | Waiting for a core or the disk | Started: half, 90%, last | Finished: half, 90%, last | The last tenth over the rest: work, CPU time a ray, no core |
|---|---|---|---|---|---|---|---|---|---|
| Cold | 52.6 | 24.5 | 47% | 18% | 12% | 15% | 2.5, 2.6, 2.7 | 48.3, 49.1, 49.9 | 1.02, 0.99, 1.02 |
| A new seed | 37.4 | 21.4 | 58% | 16% | 9% | 13% | 0.7, 0.7, 0.8 | 34.2, 34.9, 36.0 | 1.03, 0.96, 1.01 |
| The same seed | 31.4 | 17.0 | 54% | 18% | 8% | 13% | 0.3, 0.4, 0.5 | 26.9, 28.3, 29.3 | 1.11, 0.88, 0.99 |
| A draft | 2.4 | 0.5 | 21% | 17% | 51% | 2% | | | |
| `regatta` | 15.4 | 3.9 | 25% | 17% | 51% | 2% | | | |
| `tavern` | 16.6 | 4.7 | 29% | 25% | 32% | 7% | | | |

The last three columns come from watchers on each machine, as in [where-the-time-goes](where-the-time-goes.md). The watchers were not stopped cleanly, so their records of the later frames, and of 0.2.0, could not be used.

## What stands in the way

- **Wrong guess: that fewer messages would make the network cheaper for a worker.** Messages fell by 31 to 43%, but the network's share of the workers' time rose by 1 to 3 points in every frame. With trunks a parcel may be relayed twice, though it crosses the network once.
  What fell is the wait for a core, by 1 to 6 points, probably because the tunnel has fewer packets to carry.
- **The simulator's 1.2 to 1.5 for a new view did not come true.** `regatta` waits for rays for half of its time, with nearly no wait for a core, so the ports are not its limit. Its pilot also came first, which 0.2.0 has not.
  In the simulator a fifth of the workers do a new view's tracing, because they hold its regions. That is the next thing to measure here.
- **The CPU time of a frame fell by only 1 to 9%.** A warm frame takes about 1.8 times its limit, and only a cheaper path lowers the limit. [The ordinary path](ordinary-paths.md) is 1.12 times as fast as 0.2.0's on one machine, and the limit here fell by 3 to 11%.
- **A draft waits for rays for half of its time,** as it did in 0.2.0. It makes 0.9 hops a path, and has too few paths to hide them.

# Accounting for time, and timing the farm

**Topic:** Clients and operations. **Question:** How does `ferry explain` know where time went? **Answer:** CPU timers sample what each thread is doing. **Key number:** Within one point of `perf`, for about 0.1% of the time

**Decision.** CPU timers sample what each thread is doing, and `ferry explain` reports the result.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** the accounting stands, but the farm's times predate the merged tree
([merged-tree.md](merged-tree.md)), divided prototypes ([instances.md](instances.md)) and replicas beyond 2%
([new-views.md](new-views.md)).

## Sampling by CPU timers

`ferry explain` must divide a worker's time among stages that last well under a microsecond a ray, for
less than 1%. So code only marks what it is doing, and a timer on each thread's CPU clock takes a look
(`base/system/activity.h`, 1a49c18). Two other ways were passed over, and not built: a clock for every stage
of every ray, and a look from the worker's loop, which wakes just when a turn ends and would keep a
thousand idle workers ticking.

It was checked against `perf` at b554dfe, on one frame of `market` on six workers. `perf`'s samples
were sorted by the names of their functions.

| | `ferry explain` | `perf` |
|---|---|---|
| CPU time, s | 55.7 | 54.4 |
| Tracing | 58.1% | 57.3% |
| Shading | 17.0% | 17.2% |
| Texture filtering | 5.2% | 5.4% |
| All else, the kernel included | 19.7% | 20.1% |

In that profile the timer, its signal and the reports took about 0.1%, and counting visits 0.2%. The
marks are inlined, so their own cost was not measured.

**A wrong guess.** At first, idle time was put down to textures whenever any hit was parked. A few
nearly always are, so `aerial` showed 13% of waiting for textures while its homes were really waiting
for a swamped server. Since 128dc74 the parked hits must be half of the paths that the home has out,
or fill their pool. The same shot now shows none.

## One process must run beside the farm

`bench/speed.py` first took all the references, and then ran the farm. At e6dc866 that gave `street`
a farm that used 0.89 of one process's CPU time. The guess was contention in `ferry render`, but 20
threads took 8.9 µs a path and 20 processes 8.3, and the profile was that of one thread. The same
virtual machine took 5.4 µs on two threads. So a path's cost seems to follow what else the host is
doing. Since b554dfe one process renders each frame just before the farm, and `street` reads 1.12.

Loading is left out of one process's time by the same sampling: it was up to 3.4% at 16 samples.

## The standard size, as the work went on

Each figure is one run, at 16 samples, on 32 cores that ran nothing else of ours. Every image equalled
the reference. The first two rows of each kind have the drift above in them.

| | waterfront | aerial | street | market |
|---|---|---|---|---|
| **Second frame over one process** | | | | |
| Replicas alone, 9f13ab4 | 2.12 | 2.21 | 1.50 | 6.70 |
| With deputies, pieces, paced links and waves, e6dc866 | 1.41 | 1.99 | 0.94 | 1.59 |
| With packets in shading, b554dfe (`aerial` at 64 samples) | 1.31 | 1.40 | 1.20 | 1.80 |
| **Its share of idle time** | | | | |
| 9f13ab4 | 31% | 37% | 19% | 71% |
| e6dc866 | 6% | 42% | 2% | 26% |
| b554dfe | 4% | 23% | 3% | 22% |

Idleness was the first cost throughout. At 9f13ab4 one worker did 16% of `market`'s tracing and
shading, though no region had more than 0.5% of the visits. At b554dfe `aerial`'s busiest worker traces
for 47.6 s and shades for 3.8, so it serves rays that only pass through; and a warm frame still copies
5.4 GB of replicas. Sockets and the loop take 5 to 6% of every second frame, even at 0.04 hops a path.

## Scenes that are not the harbor

The first four are from `bench/awkward.py`. These are single second frames of 480 x 270, on 16 workers
at b554dfe, on a machine whose other cores were busy. One process takes 0.8 to 3.2 s, so a frame's
fixed costs weigh more than they would in use. Every image equalled the reference.

| Scene, region size | Wall over one process | CPU | Hops a path | With `--replicas 2%`: wall | CPU | Hops |
|---|---|---|---|---|---|---|
| `textures`, 512 KB | 1.23 | 1.07 | 0.01 | 1.24 | 1.08 | 0.03 |
| `slivers`, 512 KB | 1.47 | 1.11 | 4.6 | 2.48 | 1.29 | 6.4 |
| `uneven`, 512 KB | 1.92 | 1.45 | 5.4 | 3.46 | 1.63 | 9.1 |
| `instances`, 512 KB | 3.28 | 2.88 | 11.5 | 4.58 | 3.69 | 17.9 |
| Kitchen, 128 KB | 1.08 | 0.97 | 0.30 | 1.56 | 1.30 | 2.5 |
| Coffee, 64 KB | 1.37 | 1.09 | 0.01 | 1.93 | 1.32 | 1.0 |
| ToyCar, 64 KB | 1.70 | 1.31 | 0.01 | 3.78 | 1.63 | 0.76 |

Two per cent of such a scene is a few regions, which is why a worker may now copy more of a small one
(ff3e874). Two things are not solved:

- On `instances`, most of the extra CPU time is tracing itself. A ray works out its
  itinerary again after most hops, and among 300 overlapping copies of a big prototype that is long
  ([long-itineraries.md](long-itineraries.md)).
- On `uneven` and `slivers` the workers are idle for a quarter of the time, or half with 2%.

## Incidents, 2027-01-05

At the studio's size `ferry explain` never mentioned a lost worker or an election. Of a frame that lost its hottest machine it said that "the frame is
small for so many", and that one of the dead workers had shared cores: that worker had lived for a second, and was held up for a quarter of it. It
saw only the workers' profiles, in which a loss is just idleness and a tail.

The leader now notes each loss and election in the job's record (`incident_log.h`). Keeping them in the leader's memory, like the profiles, would
have lost them in the very election that they are to explain. They add no write, since the record is saved with every count. They are always listed,
and first, because their cost cannot be told apart from the idleness and the tail that they cause; the advice for those two is then withheld. Retries are
named by the cause that their home gave. One worker is blamed for being held up only if it is 25 points above the farm, judged over the mean worker's
time, and uneven work is blamed for idleness only if it could account for half of it.

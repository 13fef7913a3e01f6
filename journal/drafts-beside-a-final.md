# A draft beside a final

**Topic:** Sharing the farm. **Question:** Why was a draft slow beside a final? **Answer:** Replicas followed the final's rays. They now follow the first job in line. **Key number:** Five small jobs in 10 to 12 s, down from 14 to 15

**Decision.** Replicas are chosen for a scene's first job in line, so a final's rays cannot take the cache from a draft.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** a hot server now returns rays to their home ([flow-control.md](flow-control.md)), and replicas have
room for several views ([new-views.md](new-views.md)), so these figures are of an older farm.

**The problem.** At 70% load, drafts missed their limit by up to 40% ([fair-share.md](fair-share.md)), and nobody knew why.
One cause is found and mended here. **At 14 workers the drafts still miss, by a tenth.**

All figures are from 8 workers of 192 MB on 16 reserved cores of a busy machine, with two harbors of 570 MB and 5.7 M
triangles, and finals of 720 x 405 x 64. Throwaway scripts sent the benchmark's requests. They compared no images.

## Where the time went

A crop of `aerial` takes 0.8 s after a draft of `aerial`. Beside a final of `market` it took 3.6 s, though it was first in
line. Each home logged its queue and window ten times a second. One worker did 2.9 s of the crop's 5.5 s of tracing, with
40,000 to 90,000 rays waiting nearly all the while. Six others did 0.2 to 0.3 s each, and waited for it.

That worker served the crop's regions, and neither remedy came in time:

- **Replicas.** The final's counts had only fallen to a quarter, and it went on adding to them. A crop that is stuck at one
  server makes few visits, so it could displace little. The more it was held up, the more the final ran.
- **Deputies.** The leader weighs a server's burden against how busy the farm is, over the last few seconds. The final had
  filled those, and still filled the idle workers.

With the final cancelled just before, the crop still took 2.7 s. So most of the harm is what is remembered of another view.

## What was tried

Seconds for five small jobs of three views, one after another, beside that final. Warm and alone they take 6.1 s.

| | Each run |
|---|---|
| As it was | 14.2, 15.1 |
| Later jobs count an eighth, and a new first job cuts the shelf's counts to its price | 10.9 |
| **That, and the leader keeps a tenth; both only if the view differs** (902a10c) | 12.4, 10.1, 11.4 |
| That, and a window for each job (006f2ce) | 9.7, 9.9, 10.0, 10.7 |

The first guess was that counting later jobs less would do. Alone it took seven jobs from 17.1 s only to 16.4 s, and to 15.7 s
with the usual fading at each change of the first job. The leader's part is not shown to help apart from the rest. A window
for each job may be worth a tenth. But the runs overlap, and it loosens the bound on rays in flight, which was not tested
with it. So it went (cf71f92).

## Before and after

Replays of 70 s at 70%, each with 18 to 27 small jobs, which is too few for a p95.

| | Before | 902a10c |
|---|---|---|
| Seed 1, twice: small jobs, mean | 3.7, 4.1 s | 3.2, 3.0 s |
| Over their limit, median (worst) | 0.61 (0.99), 0.65 (1.43) | 0.48 (0.97), 0.49 (1.00) |
| The final of `market` beside them | 47.4, 46.2 s | **52.8, 54.1 s** |
| Replicas copied | 199, 214 MB | 691, 716 MB |
| Seed 1 with a worker lost: the slowest small job; the final | 16.3 s; 63.8 s | 6.3 s; 64.5 s |
| Seed 4, with finals of `street`: over their limit | 0.33 (1.09) | **0.38 (1.21)** |
| At 150%, two short seeds: time with work | 27.6, 29.0 s | 27.9, 28.6 s |
| 32 small jobs alone, twice | 48.3, 49.4 s | 43.1, 42.0 s |
| Of those, the 16 second tries | 21.3, 21.0 s | 20.8, 20.7 s |
| The first draft of `market`, alone | 6.6, 9.3 s | 3.4, 3.5 s |

**It has a price.** A final of `market` that twelve small jobs interrupt takes 14% longer, probably because it must earn
its replicas and deputies back each time.

## The other suspects

- **Scenes' turns:** no. At the benchmark's size, on 14 workers, two finals of the two harbors ran together before and
  after a worker was killed.
- **Races:** not here. No small job of the replays raced more than 15% of its paths.
- **A lost worker:** the drafts of 30 s were not reproduced. At 902a10c the three that met the loss took 4.0 to 4.8 s,
  against 2.8 to 4.0 s without it. The benchmark kills at the peak of the backlog, so some of the 30 s may be queueing.

## The benchmark again

03cd62d, once, with the command, seed and two farms of [fair-share.md](fair-share.md). The machine was another, and faster, so
the same load held more jobs; the gain is not all this change's. Alone, drafts and crops took 0.9 to 4.3 s. Every image was exact.

| | 70% | 70%, a worker lost | 150% | 150%, a worker lost |
|---|---|---|---|---|
| Done, cancelled | 45, 1 | 75, 8 | 66, 6 | 58, 5 |
| First preview, p95 (worst) | 2.49 (3.72) s | 2.62 (3.31) s | 11.5 (15.9) s | 3.40 (4.18) s |
| Draft over its limit, p95 (worst) | **1.10** (1.29) | **1.12** (1.48) | 4.54 (6.12) | 2.01 (2.49) |
| The slowest draft that met the loss | | 15.8 s | | 44.9 s |
| Busy over the times alone, less 10 s for a loss | 1.01 | 0.91 | 1.00 | 1.02 |
| Fullest worker in each half, MB | 164, 161 | 162, 167 | 172, 173 | 170, 174 |

## What remains

- A cold crop beside a final still takes about twice its time alone. In its first 0.3 s the homes send its server some
  70,000 rays, a second's work, before any replica has come.
- Seed 4 did not gain. Before the change, its worst job came in a burst of five from two artists.
- Counts kept for each of a few recent views might spare a final its relearning. That was not built.

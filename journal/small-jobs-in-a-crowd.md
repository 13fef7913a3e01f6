# Small jobs in a crowd

**Topic:** Sharing the farm. **Question:** Why did drafts still miss among thirty artists? **Answer:** They waited for scenes' turns, and for finals' turns at each hop. **Key number:** The worst drafts took 1.06 and 0.67 of their limit, down from 1.19 and 1.13

**Decision.** A small job runs beside other scenes whenever their regions fit together, and guests follow the fair order. The jobs
behind a small job take short turns. **Date:** 2027-01-05. **Status:** in use.

## The problem

The thirty artists' drafts sometimes missed their limit, which is three times their time alone plus 2 s. These are single runs of
3dea5cd, each on a quiet machine of 8 cores. Bold figures miss.

    bench/artists.py small --harbor 500MB --triangles 5M --workers 7 --resolution 640x360 --phase P

| | 70% | 70%, a worker lost | 150% | 150%, a worker lost |
|---|---|---|---|---|
| First preview, p95 (worst) | 1.47 (2.00) s | 1.60 (6.31) s | 2.90 (10.1) s | 2.24 (3.36) s |
| Draft over its limit, p95 (worst) | 0.73 (1.07) | 0.97 (1.79) | 2.31 (3.32) | 1.19 (1.67) |
| The slowest draft that met the loss | | 17.8 s | | 7.5 s |
| Busy over the times alone, less 10 s for a loss | 1.05 | 0.92 | **1.18** | 1.04 |
| The fullest worker's own pages in each half, MB; its cap is 192 | 159, 172 | 167, 170 | 189, 191 | **168, 184** |

An earlier run, at 1552586, had missed at 70% with a p95 of 1.54, and a run on a busy machine missed with a worker lost, at 1.12.

**Wrong guess: that the order of jobs was at fault.** A throwaway queueing model played 40 such days on a perfect farm. The fair order
missed on 2 of them, and least work first on none. But if small jobs took 1.3 times as long as they do alone, the two missed on 22 and
17. So what matters is how fast a small job runs in company.

## Scenes' turns

Every draft that missed after the loss had met a job of the other scene. On six workers the two harbors no longer fitted together with
their planned replicas, so they took [turns](several-scenes.md). A guest then stopped drafts that were ahead of it in line, and a
draft could wait for as long as the last round of guests had taken.

Replicas only save time, and give way to served regions. So a small job now runs at once if the regions alone fit. Finals still take
turns, since they need their replicas. The worst 22 s of the day were replayed on a busy machine, once each:

| | The three worst drafts, over their limits | Work done on finals meanwhile |
|---|---|---|
| Before | 1.19, 1.13, 0.88 | 17.0 s |
| After | 1.06, 0.67, 0.66 | 20.4 s |

The new rules for guests, which apply when not even the regions fit, have unit tests but were not timed.

## Turns on a compute thread

A log of every turn showed two things in a draft beside finals. At each hop its rays waited for up to two of a final's turns, of 10 to
20 ms each. And a thief that had begun a final's piece finished it before it took the draft's next. Both were tried (a947363).

| Mean seconds beside finals | As it was | **Turns of 256 rays behind an urgent job** | That, and pieces are interrupted |
|---|---|---|---|
| Load simulator, 64 workers: 30 jobs of 240 x 135 x 1 | 0.329 | 0.283 | 0.283 |
| The same, 16 drafts | 1.56 | 1.47 | 1.46 |
| 7 real workers on a busy machine: 12 jobs of 160 x 90 x 1 | 0.31 | 0.26 | 0.23 |
| The same, 12 drafts | 1.45 | 1.33 | 1.37 |

To interrupt pieces gained nothing beyond the noise, so it went. Short turns have a price: with small jobs running nearly all the time,
the real farm did about 5% less work in all.

## Memory

At 150% a worker came within a megabyte of its cap. The allocator's own figures showed two causes. Up to 28 MB of the heap was holes,
left by evicted replicas and ended jobs. And the heap in use grew by more than a megabyte for each job being traced, each of which kept
its own tracers. A worker now keeps only eight spare tracers for each thread.

The first try (2acd2ac) also returned the holes to the system once a second, whenever a worker was above three quarters of its cap. It
was run in turn with 133d50f, three times each, on three farms that shared 32 cores, with `--spp 16 --seconds 30`.

| | 133d50f | 2acd2ac |
|---|---|---|
| The fullest worker, MB | 143 to 169 | 140 to 149 |
| The quickest final alone, in the runs on a warm machine | 4.3 to 4.8 s | 5.0 to 6.7 s |

That is too dear, probably because these virtual machines are slow to get memory back. So holes are now returned only when the resident
size, with the program's file, passes the cap. With that setting the fullest worker had 174 MB in the full benchmark, where it had had 191. The limit on tracers was not measured by itself.

## What remains

- The throughput of 1.18 is not explained for certain. That machine timed its jobs alone a quarter faster than the other three did.
  Its finals of `street` then took 1.26 and 1.36 times the CPU time with the same hops, which suggests that it slowed down. But finals of
  the other views also had 5 to 30 times their usual hops, because their views share one room for replicas.
- In those short runs, whose drafts take only 0.3 to 1 s alone, the drafts' p95 at 70% with a worker lost missed every time, by 1.08 to 3.3.
- The full benchmark at 3d78302, one run a phase, met both limits at 150%. The drafts' p95 was 1.00 of its limit at 70%, and 1.21 with a worker lost. Before the
  changes on this page it was 0.73 and 0.97, so **they are not shown to help it** ([speed-by-version.md](speed-by-version.md#thirty-artists)).
- On 400 workers the worst draft beside six finals fell from 5.6 s (da028ff) to 2.4 s (0d69c61), but each final rose from 14.0 to 17.4 s, on machines a tenth slower.
- In 5 of 16 short runs a small job took over 10 s on the idle farm, which is the timeout of a call for a blob. Circular waits for a blob have since been ruled out
  (e4c4b88), but one draft at 70% still took 10.6 s, and its cause is not known.
- Live lighting of `street` on 64 real workers still misses 0.7 s: its p95 was 0.98 s at 3d78302, on slower machines than the 0.78 s before.
- A draft of a view that has no replicas is still held up by the few workers that serve it.

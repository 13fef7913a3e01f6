# Keeping every worker busy

**Topic:** Balance. **Question:** How is every worker kept busy? **Answer:** By work stealing, with speculation on overdue pieces. **Key number:** The busiest worker does 1.05 times the mean on `waterfront`, down from 1.62

**Decision.** Workers steal pieces from keepers that are behind, and a piece that is overdue is given
out again. This entry calls those "lending" and "racing". Learned patches have since gone
([balancing-controllers.md](balancing-controllers.md)), and a thief now keeps to the same victims ([new-views.md](new-views.md)).
**Date:** 2027-01-04, amended 2027-01-05. **Status:** in use, but only a relieved worker's pieces are now raced ([roll-call.md](roll-call.md)).

**Problem.** A tile's home was its keeper, fixed for the frame, and every home had as many tiles. On the
standard harbor with replicas (9f13ab4, 16 spp) workers were idle for 19 to 37% of a warm outdoor frame,
and the last 5% of the samples took 17 to 30% of the time.

Unless it says otherwise, a figure here is one run of the small harbor at 960 x 540 on 16 workers. They had
16 hardware threads to themselves, on a machine whose other 16 were busy, so CPU time for the same frame
varied by a third. Compare only within a table, and trust shares more than seconds.

## Moving tiles, or lending work

Three designs were weighed, and only the last was built.

- *The leader moves keepers.* It cannot put more workers on a frame than it has tiles, and reacts in
  heartbeats, which is too slow for the tail.
- *A home sends unborn paths under its own ticket.* It needs no new rule at all. But one window would govern
  all the borrowers, and credit cannot be raced.
- *A keeper lends pieces, and gets back sums* (184bfc3). Each borrower has its own window. A piece is a pure
  function, so giving it out twice is harmless, and that one rule covers lost loans and slow workers.

Work is borrowed at the end of every pass, not only of the frame, so previews stay even. Passes quadruple,
so there are four at 64 spp, and tiles become final all through the last. The standard size after it
(e6dc866, 16 spp, warm, on a quiet machine; other work landed between the two):

| | waterfront | aerial | street | market |
|---|---|---|---|---|
| Busiest over the mean, before | 1.62 | 1.66 | 1.20 | 3.79 |
| after | 1.05 | **1.40** | 1.04 | **1.33** |
| Last 5%, before | 21% | 30% | 17% | 7% |
| after | 6% | **13%** | 4% | 6% |

A crop of four tiles at 1,024 spp kept 16 workers 88% busy, with 84% of its paths lent. Races cost 0 to 1.6%
of the paths with replicas, and up to 2.6% without.

## Why `aerial` stayed idle

Logging each home's window four times a second showed that one long queue cut windows from 9,000 paths to
almost none, for seconds. [hop-cost.md](hop-cost.md) has the remedy. After that no worker was busy
for more than 85% of the frame, and the mean was 65%: a few servers took turns to be hot, and each told
every home that sent it anything to slow down.

| `aerial`, 16 spp | Cores in use, cold | warm | Warm frame |
|---|---|---|---|
| Every sender is told | 64% | 69% | 10.9 s |
| The heaviest senders first (580862e) | 76% | 80% | 9.6 s |
| That, and queues three times as long | 72% | 79% | 9.0 s |
| That, and each home's tiles shuffled, four at a time | 72% | 82% | 9.2 s |

**Wrong guess:** that hot spots move because homes work along the curve, and that shuffling would steady
them. It did nothing that the noise would show, twice, and was never committed.

**Foreign rays first, but not always.** At first a worker with a turn of rays waiting started no paths at
all. Then it also sat on its first-pass tiles and on pieces that it had taken, until they were raced. Since
cf0d218 it starts those. Warm previews of `market` went from 3.0 and 2.4 s to 2.3 and 2.0 s.

## Learning the patches

Borrowed pieces are traced away from their replicas, so the leader also deals patches again by rays a path
and by each home's share of the rays (1024504). Three frames of `waterfront` at 32 spp:

| | Paths lent | Hops a path | Cores in use |
|---|---|---|---|
| Equal patches | 15, 16, 14% | 0.64, 0.64, 0.64 | 83, 86, 87% |
| Learned | 15, 15, 10% | 0.65, 0.64, 0.59 | 83, 89, 89% |

That is a small gain, and it can be a loss. After a cold frame of 8 spp the next lent 41%, against 26% with
equal patches: it had learned which caches were cold. Since d0eec9a a measurement counts in proportion to
its length, and the same frame lends 27%.

Warm `aerial` frames at the standard size copy most of their replicas again, and moving patches were a
suspect. On the small farm they are not the cause. Second and third frames, at 24 spp:

| A boundary may move | Replicas copied, MB | Cores in use |
|---|---|---|
| Never | 144, 128 | 75, 77% |
| An eighth of a patch at a time | 143, 154 | 79, 75% |
| Freely | 168, 150 | 78, 82% |

The eighth was kept by argument: errors add up along the curve, so a bigger farm has more to lose. That was
not measured.

## Faults

`bench/faults.py small --spp 16 --shot waterfront`, the busiest worker. Every image equalled the reference.

| Fault | Frame | T | Paths retried |
|---|---|---|---|
| Killed at 61%, known after 3 s of silence | 11.1 s | 7.2 s | 31% |
| Killed at 53%, known by a refused call (d539848) | 6.8 s | 6.3 s | 18% |
| Killed at 98%, the same | 6.9 s | 6.3 s | 0.8% |
| The leader killed at 53% | 6.9 s | 6.3 s | 0 |
| Stopped at 56% | 9.8 s | 6.3 s | 22% |
| At a tenth of its speed from 10% | 11.8 s | 7.2 s | |

Small pieces did not make a loss cheap. Nearly every piece sends some ray to the dead worker, so all that the
farm traces until it knows is lost. Only knowing sooner helps, and a machine that loses power refuses
nothing, so that still costs 3 s.

## A stall that was not about balance

Pushing a scene with an 11 MB index to workers of 128 MB never ended. Their send buffers held less than two
loopback segments, so each waited for a delayed acknowledgement: 2.3 MB/s in a test of bare sockets, and
347 MB/s with smaller segments (3a397d6). Behind a chunk of a megabyte the worker also skipped its
heartbeats, was called down, and the read began again (7240727).

## Why it still did

Each worker logged why it had no turn, a hundred times a second. These are second frames of `aerial` at 32 spp, with
100 M triangles and 32 workers. They are single runs, and the machine grew busier from row to row, so read the shares and not the seconds.

| | Workers with a turn, in mid-frame | In the last 5 s | Frame |
|---|---|---|---|
| Lending at the end of a pass; queues of 200 ms | 83 to 95% | 5 to 31% | 26.7 s |
| Lending to whoever is ahead, from the patch's nearer end; 200 ms | 66 to 90% | 34 to 77% | 29.4 s |
| **Lending to whoever is ahead (56a45b5); queues of 800 ms (7857aa0)** | 90 to 98% | 92%, until the last 2 s | 23.6 s |
| The same, from the patch's nearer end | 86 to 94% | 86%, until the last 2 s | 23.5 s |
| Lending at the end of a pass; 800 ms | 91 to 97% | 2 to 43% | 30.0 s |

There were two causes, and to mend either alone gained nothing.

- **The dear patches were left for last.** Then 32 workers borrowed from three or four, had none of their replicas, and waited on the same few
  servers. Now a keeper lends once it has 15% more of its patch left than the borrower. So the mix of rays stays the same all through the
  frame, which is what deputies can follow.
- **One tile was enough to make a queue long.** Its 24,000 rays are a third of a second on the server of a forest. The homes were cut back for a
  burst that had already passed.

Longer queues cost about 3% more CPU time with replicas off, since fewer homes are told to hold their messages. In a first pass
they also let windows overshoot, and 13% of the paths were raced, so there the limit stays at 200 ms.

These showed no gain, and were never committed: lending from the end of the patch nearest the borrower; fewer races while queues are
long; slack that rises sooner; and naming deputies at 45% of a worker's time, which gave a third more hops.

## Left

- A patch is not given to the worker that serves the regions in it. On `aerial` that should save hops.
- The film takes 2 to 4% of the workers' time, and was not tuned. The image is on disk 0.1 to 0.3 s after
  the job ends.
- A keeper has room for only so many open units, about eight on a worker of 96 MB. That limits how many
  workers can share one tile.

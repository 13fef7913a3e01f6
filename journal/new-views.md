# A new view on a big farm

**Topic:** Balance. **Question:** Why was a new view slow on 400 workers? **Answer:** Rays queued at hot servers before any replica came. They now return home, and replicas use all free memory. **Key number:** `aerial` in 18.8 s, down from 28.2

**Decision.** Replicas use whatever memory a worker has free, and stay there while there is room. Each
worker still chooses its own by rent or buy. A congested worker returns rays to their home, and a thief keeps to the victims
whose replicas it has. The leader plans neither replicas nor patches.
**Date:** 2027-01-05. **Status:** in use, except that a retry now counts as a visit, and stalls are not rent ([market.md](market.md)).

## The problem

The policies in [replicas.md](replicas.md) and [balance.md](balance.md) were tuned on 16 and 32 workers. At 400 they behaved
otherwise. These are single runs of 1b1c61a on real machines.

| | Studio size: seconds, waiting for rays, replicas copied | Wide size: seconds, hops a path, replicas copied |
|---|---|---|
| `waterfront`, cold | 26.0 s, 31%, 102 GB | 29.6 s, 0.51, 39 GB |
| `waterfront`, new lights | 16.3 s, 8%, 45 GB | 22.8 s, 0.33, 10 GB |
| `aerial` after it | 36.0 s, 52%, 206 GB | 28.2 s, 0.55, 45 GB |
| `market`, 64 samples | 32.0 s, 59%, 154 GB | 63.5 s, 3.13, 101 GB |

No worker used more than a sixth of its memory, yet each view evicted the last one's replicas.

## A model to try designs on

A frame on real machines costs minutes of 400 cores, so the designs were first compared in a throwaway model (ad1ab48:
`bench/record_visits.cpp` and `bench/policy_model.cpp`). The harbor was generated with the wide size's streets and a twelfth
of its triangles, in 16,233 regions. Two million real paths of each shot were recorded as the regions that they visit. The
model replays them on 400 workers with queues, windows, a delay of 40 to 70 ms for a hop, 2.5 µs of CPU for a hop and 6 ms
for a megabyte of replica. It runs the leader's real code for deputies and steal targets. It has no textures, no speculation
and no client, and it is deterministic, so each figure is one run.

It was written before the wide size was measured, and with the old policy it agreed: 41 GB and 0.48 hops for the cold
`waterfront`, 49 GB and 0.54 for `aerial`. Its seconds are lower than the real ones, because its machines are faster.

| Seconds in the model; perfect balance with no hops is 9.2 and 12.0 | `waterfront`, cold | `aerial` after it |
|---|---|---|
| The old policy | 22.1 | 25.5 |
| 1 GB of replicas, bought by the visits that the rest of the frame will bring | 28.5 | 31.8 |
| That, and rays wait at home for a replica that is on its way | 28.1 | 24.9 |
| That, without deputies, with patches of exactly equal cost | 68.3 | 18.9 |
| 1 GB; rays go to any worker that has a replica; no deputies | 24.1 | 19.2 |
| 1 GB; a worker with a long queue returns rays to their home; no deputies | 17.2 | 16.8 |
| That, and the home holds back its other rays for that worker; a constant price; familiar victims | **13.9** | **15.0** |

**Wrong guess:** that memory was the limit. More memory and earlier buying made both frames slower. The model showed why. In
the first tenth of a second every home sends its whole window to the same few workers, some 460,000 rays. A replica that comes
a moment later cannot help the rays that are already queued. The windows stay full, so the homes start no paths, count no
visits and buy nothing more: the worse the congestion, the slower the learning. When the rays are returned, they use the replica
as soon as it is there, and until then each return counts their visits again. That became the farm's flow control
([flow-control.md](flow-control.md)).

**Planning from the first pass was not built.** Its upper bound is the row with patches of exactly equal cost, and with
returned rays that gained 0.4 s on `waterfront` and nothing on `aerial`. A plan also comes at least one report late, which is
1.3 s at 400 workers, and by then the homes have bought their hottest regions by themselves.

With rays returned, the price hardly mattered in the model. To count a returned ray 1, 3 or 8 times gave 13.8, 13.8 and 13.9 s. To estimate
the visits still to come ("foresight") was no better than a constant quarter of the price, so foresight went. In the model it was also why
a second frame copied so much: at each new frame it multiplied the old frame's counts by eight.

## Familiar victims

A thief needs its victim's replicas as well as its own. With the leader's suggestions changing ten times a second, a thief had
20 victims in one frame of `aerial`, and 31 after two.

| `aerial` in the model, first and second frame | Seconds | Victims a thief | Copied, GB |
|---|---|---|---|
| Any suggested keeper that is 15% behind | 15.6, 13.9 | 19.5, 30.7 | 100, 35 |
| **Earlier victims first, at 3% behind; others at 30%** | 15.2, 13.3 | 6.0, 7.5 | 82, 18 |
| That, and no stealing merely to finish a pass | 14.9, 13.2 | 4.7, 6.6 | 74, 20 |

The last row was not taken, since previews would refine unevenly.

## `market` still needs deputies

Its hall is bigger than a worker's room for replicas. Perfect balance with no hops is 28.1 s.

| `market` in the model, cold | Room of 1.7 GB | 0.9 GB |
|---|---|---|
| Without deputies | over 60 s | |
| **With deputies** | 44.3 s | 47.4 s |
| Without, but rays go to any worker that has a replica | 44.8 s | 41.9 s |

The third would need no leader. It was not built, because it helps only if somebody has already chosen to copy the region. With
little memory every worker copies the same few, and at the small size that design took 13.4 s against 5.8 ([replicas.md](replicas.md)).

## What a copy costs

At the studio size, loading alone took 4 ms of CPU for each megabyte of replica. One cause was the allocator: workers map every
block over 256 KB afresh, and a chunk of a megabyte passes through about six buffers. Workers of 2 GB or more now keep those in
the heap. On 16 local workers, a cold frame that copied 1.6 GB went from 2.44 million page faults to 0.10 million. The gain in
CPU time was within the noise of that machine.

## On real machines, and what that changed

One run of each at the wide size, or the worst of three for new lights. The new code (e3fb972) also has the merged tree, the new
flow control and a quicker client, so the gains are not the replicas' alone.

| Seconds; GB of replicas copied | 1b1c61a | A quarter of the price | The full price (6270d1f) | A quarter, no deputies |
|---|---|---|---|---|
| `waterfront`, cold | 29.6; 39 | 31.0; 105 | **21.3**; 46 | 46.1; 103 |
| New lights | 24.7; 10 | 16.6; 15 | **16.0**; 7 | 16.8; 22 |
| `aerial` after it | 28.2; 45 | 20.1; 71 | | |
| `waterfront` after two other views | 22.7; 4 | 15.7; 13 | | |
| `market` | 63.5; 101 | **80.6**; 395 | over 70 | |

Views now stay warm, and workers waited for rays for only 6% of `aerial`. But **to buy at a quarter of the price was a mistake.**
A megabyte seemed to cost 10 to 15 ms of CPU there, twice what the model assumed, though part of that was the merged tree (see below). In the cold frame the copies also swamped the hot workers,
whose texture pages then came so late that half the paths were traced again. Four things followed (da028ff).

- **The full price.** That is also the textbook rule, and one constant fewer.
- **One referral tree.** Replicas had a tree of their own, in which a worker gave up on its parent after a second, or as soon as the
  parent had a backlog, and went to the hot server. They now use the tree of all other blobs, where a worker waits, and then tries the
  next ancestor.
- **Retries are not visits.** A deferred ray is tried up to five times, and each try was cast and counted again. In `market`, where
  most servers are congested, that made regions look several times as hot. To count no retry at all was tried in the model, and a cold
  frame then never ended, because retries are how a stalled home learns. So a retry counts a quarter, and time in which the first job
  leaves the threads idle is charged as rent to the regions that it waits for. In the model the second rule took a cold draft of one
  sample from 4.6 to 3.3 s, but without the first it too stalled a long cold frame.
- **First passes go first.** Six finals submitted together had their previews after 26 to 32 s, since the job in front ran on at full
  speed while a few of its tiles lacked a sample. Now the first pass of any job of 16 samples or more goes before the later passes of
  all. In the load simulator the last of four previews came after 1.4 s, against 1.9 and 2.1 s, for two seeds.

## Where it stands

The wide size again, at da028ff. Each figure is one run, except that new lights is the worse of two. Bold figures miss their targets.

| Seconds; GB of replicas copied | 1b1c61a | e3fb972 | da028ff | The same cores as 100 workers of 4 threads | Target |
|---|---|---|---|---|---|
| `waterfront`, cold | 29.6; 39 | 31.0; 105 | **20.8**; 50 | 15.1; 23 | 20 |
| New lights | 24.7; 10 | 16.6; 15 | **14.8**; 8 | **11.1**; 5 | 11 |
| `aerial` after other views | 28.2; 45 | 20.1; 71 | **18.8**; 41 | | 16 |
| `street`, and then `waterfront` | 22.4, 22.7 | 14.4, 15.7 | 14.0, 14.9 | | 16 |
| `market` | 63.5; 101 | 80.6; 395 | **64.1**; 120 | **46.9**; 66 | 45 |
| Six finals at once, a frame | 21.4 | 19.0 | **14.0** | | 12 |
| The last of their previews | | 32.0 | 4.8 | | |
| A draft beside them, median and worst | 7.0, 15.0 | 3.0, 16.7 | 2.5, **5.6** | | 3 |

No path was retried in these frames. What is left is mostly CPU time and not balance: the busiest worker did 1.1 or 1.2 times the mean's
work in every frame that ran alone. `market` is no faster than it was. It still takes 3.1 hops a path, moving rays takes 21% of its
time, the machines' own network 14%, and waiting for rays 13%. Three times the replicas had saved only a quarter of its hops, because a
ray that finds one more region at home usually needs another that is not.

The price is not settled. Without the merged tree, loading took only 2.2 ms for a megabyte of replica, and with it 13, so much of what
was blamed on copies was the building of trees. At the full price a warm frame takes 0.3 hops a path and not 0.2, and a draft on the idle
farm took 1.4 s and not 1.2. The model prefers half the price, by a second on `aerial`. That has not been run on real machines.

## The thirty artists

`bench/artists.py small --harbor 1GB --triangles 10M --workers 14 --seconds 200 --crops 1` ran once at 1d65e26, as two farms side by
side. Drafts that meet the loss now count. The phases at 150% were not run. Every job ended as asked, and one crop of each image was
verified. Bold figures miss.

| | 70% | 70%, a worker lost |
|---|---|---|
| First preview, p95 (worst) | 2.39 (2.63) s | **5.19** (11.0) s |
| Draft over its limit, p95 (worst) | 0.86 (1.03) | **1.40** (1.52) |
| The slowest draft that met the loss | | 3.7 s |
| The fullest worker's resident memory, with shared pages; its cap is 192 MB | 176 MB | 202 MB |

The worst drafts came in bursts of six or seven jobs. **This run is not a fair pass even at 70%:** on each farm some small jobs took
11 or 21 s when they were timed alone, which loosens their own limits and lightens the load. Those times are multiples of the 10 s for
which a worker waits for its parent in a referral tree. The likely cause is that the trees had been made to remember their members for
60 s, to spare hot servers. A shot has a tree at each of its holders, so two workers that fetched it again could each be sent to the
other. The trees forget after 2 s again. The cause was not confirmed, and the benchmark was not run again.

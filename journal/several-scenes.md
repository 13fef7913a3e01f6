# Several scenes in a farm's memory

**Topic:** Sharing the farm. **Question:** How do scenes share memory? **Answer:** They share one pool, and take turns when they do not fit. **Key number:** 2.2 GB read, against 254 GB with no turns

**Decision.** Scenes share one pool of memory on each worker, and take turns when they do not fit together.
**Date:** 2027-01-04. **Status:** in use.

**Since this was written,** small jobs run beside a seated scene if the regions of both fit ([small-jobs-in-a-crowd.md](small-jobs-in-a-crowd.md)).

A worker had one scene loaded, and the leader traced one at a time. So a draft of one scene waited for a final of
another, however long. All figures are from a machine that was busy with other work: trust the bytes, and of the
times only large differences.

## One budget on a worker

Dividing the budget among the scenes would need a guess at what each frame touches. Instead their regions share one
pool, and the least recently used go. Pages were already named by content, so there is one page cache. An idle
scene's index and replicas go when its regions have, or when the page cache has turned over without it. Dropping idle
scenes as soon as the page cache was full would be simpler, but a cache that has seen a few scenes is always full.

One scene alone, before and after (56a45b5, 4d520dd), three runs each of
`bench/scenes.py --scenes 1 --drafts 0 --size 400MB --triangles 2.5M`:

| | CPU seconds | MB read | A worker's peak, MB |
|---|---|---|---|
| One scene at a time | 18.7, 17.9, 16.1 | 161, 155, 160 | 60.7, 61.5, 61.0 |
| The pool | 18.4, 18.0, 16.0 | 155, 157, 156 | 60.4, 61.2, 60.8 |

## Turns

`bench/scenes.py` at bb8de7d, where `FERRY_TURNS` chooses the policy. Three harbors with 111 MB of geometry each, on
four workers of 96 MB, which have 165 MB for scenes between them. A final of each, seen from the air, and nine drafts
2 s apart. One run each. Every image was exact.

| Policy | Read from disk | All finals done | Worst first preview | Longest standstill | Drafts: median, worst |
|---|---|---|---|---|---|
| All at once (`off`) | 254 GB in 280 s | 56% done after 280 s; stopped | | | |
| Turns alone (`strict`) | 1.0 GB | 21.2 s | 11.7 s | 10.6 s | 1.3 s, 6.1 s |
| Turns, with one guest beside the seated scene (`beside`) | 11.2 GB | 34.5 s | 23.9 s | 7.8 s | 6.6 s, 12.7 s |
| **Turns, and the seated scene stands still for a guest** | 2.2 GB | 23.7 s | 2.8 s | 12.8 s | 0.7 s, 1.2 s |

In the three that finished, no worker passed 80 MB.

Thrashing is far worse than I expected. A turn of 2,048 rays can visit most of a worker's regions, so two scenes that
take turns of rays each evict what the other needs next.

My first design was `beside` (4d520dd). I assumed that a draft touches little, and would take only a final's coldest
regions. But a draft with eight bounces touches nearly everything, and made drafts slower than if they had waited for
their scene's turn. Stopping the final costs two loads and its open units, which is 12% of the total time here.

A stop wastes open units, so a job whose units take longer than its share between guests would never finish. Hence no
scene is stopped until a job of it has recorded progress.

## When do scenes fit?

I first compared the scenes' geometry with the sum of the workers' budgets. Two of those harbors, with finals of 4
samples and no drafts; MB read:

| A worker's cap | By the sum of geometry (c4a4ca0) | By the fullest worker, with its replicas (a30976b) |
|---|---|---|
| 132 MB | 5,271 | |
| 150 MB | 1,236 | 354, in turns |
| 165 MB | | 350, together |

With turns off, 165 MB read 343. So the cliff is between 150 and 165 MB, where the second estimate puts it.

## What remains

- The estimate is of all that a scene could take. Two frames that each touch a small part of a big scene take turns
  for no reason.
- Texture pages are not counted, so scenes with big textures can still crowd each other's.
- A job is small by its paths, whatever they cost, and loading is taken to run at 100 MB/s. Neither is measured.
- On a farm whose workers hold gigabytes, a draft of another scene still waits for the disk.

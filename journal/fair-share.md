# Sharing the farm among artists

**Topic:** Sharing the farm. **Question:** In what order do artists' jobs run? **Answer:** By fair queueing, with a head start for a job that is near its goal. **Key number:** First previews in 1.1 s at p95, down from 26.3

**Decision.** Artists share the farm by fair queueing, with a head start for a job that is near its first preview or its end.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** the policy stands, but its figures predate replicas that stay warm across views, and first passes that
go before all other work ([new-views.md](new-views.md)).

**The problem.** The leader traced three jobs at a time, oldest first, and never stopped one. In a replay of thirty
artists at 70% load, one draft in twenty waited 28 s for a picture that takes one or two.

The leader now sends an order of jobs, which homes follow when they choose pieces and inboxes when they choose rays. A
policy is then only a way to sort.

## Four policies

- **In order:** as it was (ab6b040).
- **Equal:** whoever is furthest behind an equal share goes first. That is processor sharing, in slices.
- **Recent:** whoever has used least goes first, with use fading over 30 s of the farm's work.
- **Credit:** as equal, but the work to a job's next goal is added to its artist's lead, up to a horizon of 8 s. That is
  fair queueing by finishing time, with long jobs cut into slices.

The last three are in 41be607, chosen by `FERRY_POLICY`. They ran side by side on a quiet 32-core machine, once each, on
8 cores and 6 workers: `bench/artists.py small --harbor 500MB --triangles 5M --workers 6 --resolution 640x360 --views 2
--seconds 220 --phase 70 --no-cgroup --queue 0`. That is about 60 jobs. The limit is 3 times a draft's time alone plus 2 s.

| | In order | Equal | Recent | Credit |
|---|---|---|---|---|
| First preview, p95 | 26.3 s | 2.0 s | 1.3 s | 1.1 s |
| Draft or crop, median | 4.5 s | 2.6 s | 2.0 s | 2.1 s |
| Over its limit, p95 (worst) | 5.84 (6.11) | 1.70 (2.55) | 2.04 (2.50) | 1.19 (1.85) |
| Final over its time alone, median (worst) | 1.10 (1.32) | 1.36 (1.73) | 1.25 (1.84) | 1.44 (1.76) |
| The two finals alone | 20.9, 21.0 s | 21.7, 19.9 s | 21.4, 18.6 s | 21.5, 19.6 s |
| The eight small jobs alone, together | 9.4 s | 9.6 s | 8.7 s | 9.6 s |

Credit won, and still missed. Its worst draft came in a burst of 11.8 s of drafts in 11 s. We had expected recent use to do
well. But the artists who send most drafts are those who have used most, and it puts them behind the finals. A job alone
takes as long as before, within the noise.

One run says little of a p95. So the same artists were put through a queueing model of a perfect farm, with 0.25 s of
overhead a job, for 12 seeds of 20 minutes. It was a throwaway script. The table has the p95 of drafts over their limit, and
in brackets that of the worst seed.

| | Finals of 20 s | Of 40 s |
|---|---|---|
| Equal | 1.83 (2.90) | 2.67 (6.49) |
| Recent | 1.39 (2.15) | 2.07 (4.91) |
| Credit, horizon 8 s | 0.77 (1.79) | 1.29 (3.93) |
| Horizon 15 s, and one's own job overtakes at 1.3 times, not 2 | 0.72 (1.62) | 1.06 (1.68) |
| Horizon 20 s, and work counts double | 0.70 (1.23) | 0.96 (1.63) |
| Least work first, whoever's it is | 0.66 (1.28) | 0.89 (1.48) |

Even the unfair policy misses on some seeds, and the more so the longer drafts take. Counting work double comes close to
it, but lets a flood of small jobs hold a larger one past the time that an equal share would end it. So work counts once. We
took a horizon of 12 s and a ratio of 1.5 (7fc1a98), between the two that were modelled.

## Against the targets

7fc1a98, once: `bench/artists.py small --harbor 1GB --triangles 10M --workers 14 --seconds 250`, as two farms side by side
on 16 cores each, with workers of 192 MB in cgroups. Alone, drafts and crops took 1.0 to 4.4 s and finals 23 to 60 s. Every
image was exact, and every accepted job ended as asked. Bold figures miss.

| | 70% | 70%, a worker lost | 150% | 150%, a worker lost |
|---|---|---|---|---|
| Done, cancelled | 28, 1 | 61, 5 | 54, 5 | 48, 4 |
| First preview, p95 (worst) | **5.14** (6.70) s | 3.19 (4.83) s | 7.3 (10.4) s | 7.5 (8.6) s |
| Draft over its limit, p95 (worst) | **1.40** (1.79) | **1.20** (1.46) | 2.85 (3.11) | 3.67 (4.76) |
| The slowest draft that met the loss | | 29.7 s | | 43.8 s |
| Busy over the times alone, less 10 s for a loss | 1.12 | 0.98 | 1.04 | 1.07 |
| Fullest worker in each half, MB | 154, 146 | 160, 164 | 165, 167 | 166, 171 |
| Leader, MB | 45, 45 | 45, 46 | 46, 46 | 48, 48 |

The 150% targets hold, though the last only with its 10 s; it is 1.12 without. The queue of 24 never filled, so these runs
show nothing of refusals; a tiny farm with a queue of 4 refused 11 of 51 submits, all cleanly.
The 70% targets do not hold at this size. They did with drafts of 0.4 to 1.8 s, on a busy machine
(`--harbor 400MB --triangles 4M --workers 6 --resolution 480x270 --spp 32 --seconds 90`): previews 1.48 s, drafts 0.79 of
their limit, the worst 0.89.

**Why it misses.** Bursts are part of it, as in the model. But filling tails should also make a mix cheaper than its jobs
alone, and it is 3 to 12% dearer. In the smaller run, small jobs had up to three and a half times the hops that they had
alone, and a crop of the market after other views took 1.7 to 1.8 times the CPU, with 25 to 43% of its paths raced. Time
alone is taken on a farm that has just drawn the same view, and a scene's views share one shelf of replicas. That is the next
thing to try. Whether the two scenes of the larger run also took turns was not recorded.
[drafts-beside-a-final.md](drafts-beside-a-final.md) has what came of that.

## What it costs

On four workers and a busy machine, as shares of a core:

| | Leader | An etcd member | Leader's memory |
|---|---|---|---|
| Idle | 1% | 3% | 25 MB |
| 408 jobs kept | 2.5% | 4% | 33 MB |
| Those, 16 running and 224 queued | 12% | 11% | 40 MB |

**Estimates** for seven running and queued jobs, 4 to 18 s from their ends, were within 40% for six. The other said 16 s and
took 6: a job that had gone first for its preview was taken to end first. That is mended.

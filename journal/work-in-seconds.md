# Work is sized in seconds

**Topic:** Balance. **Question:** How large is a piece, and whom does an idle worker ask for one? **Answer:** About 25 ms of work, cut when it is given out; its neighbours on the relay grid too. **Key number:** A simulated warm `regatta` took 0.66 s, down from 0.73, and an uneven draft 0.27 s, down from 0.35

**Date:** 2027-01-10. **Status:** in use.

## The problem

A piece had 4,096 paths, which was meant to be tens of milliseconds. In fur a path takes 140 µs, so a piece took 0.6 s, and the last to be started were a frame's tail.
A thief knew only the six keepers that the leader suggested, and a draft is over before the leader has heard which keepers are behind.

## The design

- **A keeper cuts a piece when it gives it out,** and not when it opens the unit (`Slots`). A claim under new lights names its own rows, so it does not matter that the cuts differ from frame to frame.
- **The cost of a path** is the keeper's own time for the job over the paths that it has started, in its last few turns (`PieceSize`). A keeper that serves many other homes' rays therefore cuts small pieces, which is right too.
- **A piece may be a 64th of what its keeper has left,** so the middle of a final has as few messages as before.
- **A worker with nothing left asks its row and column.** It has links to those already. A keeper that has opened all its units says so, and is asked again only after 0.8 s.
- A home may have 512 pieces a thread under way, and not 128. Under new lights 128 pieces were under 2 s of work, and at the studio's size homes were full for 3.4% of the time.

Costs for each tile, from the pilot or from its last unit, were not built. A tile's next pieces are given out before its last have ended, so the figure would come late, and the keeper's own is never more than a turn old.

## Figures

All are from the load simulator, one run each. The model's costs were the same all over the image, so it has two new views with a sky and parts whose costs differ 25-fold: `field`, and `skyline`, which also hops.

| Seconds | 4,096 paths | By time | And the grid |
|---|---|---|---|
| `field`, 96 workers, 1920 x 1056 x 64 | 10.29 | 10.25 | 10.21 |
| The same relit, twice | 6.15, 6.00 | 6.24, 6.03 | 6.27, 6.03 |
| Three drafts of it, with 0.17 s of rendering | 0.33, 0.36, 0.35 | 0.30, 0.29, 0.26 | 0.27, 0.29, 0.25 |
| `regatta` really traced, 24 workers, 256 x 144 x 16: cold, and twice more | 1.56, 0.90, 0.73 | | 1.44, 0.76, 0.66 |
| `fur` likewise: a new view, and again | 1.48, 1.08 | | 1.53, 0.96 |

The first three rows were run without the rule of a 64th. In the warm traced frames the last path came home 0.13 to 0.25 s after 95% had been started, and 0.16 to 0.38 s with large pieces.

## New lights

**A wrong guess:** that kept hits make tiles' costs uneven, and that this alone idles the farm. In `field` a relight saves from 10 to 80% of a tile's cost, and workers are idle for 3%.

At the studio's size ([where-the-time-goes.md](where-the-time-goes.md)) a relight differs from a new seed in other ways. It copied 20 and 11 GB of replicas where the new seeds before it had copied 15 and 7, it had six to twelve
times the share of rays returned, and its use of the cores sagged twice. That is what [balance.md](balance.md) saw when dear patches were left to the end of a pass: many thieves come to a few keepers at once, and have none of their replicas.
A relight did leave them to the end. A thief made all its claims first, which spoilt the comparison of what each had left, so it stole only from keepers that were a whole pass behind.

Now a claim is an ordinary theft that names its pieces. A keeper that has under 92% of the thief's share left puts it off, so claims are spread over the frame as the first thefts were. A keeper with 15% more gives other pieces too, from the
front of its patch, since the back is what others will claim.

The simulator does not show the sag at a size that can be afforded, and there the new rule costs 2%: `skyline` on 48 workers was relit in 7.61 and 7.45 s, against 7.49 and 7.29, since 86 and 89% of the rays were reused, against 90 and 92%.

On 400 real workers at `wide`, with all the other changes of a33d1f8d, four relights took 14.5 to 17.4 s. Workers were idle for 8 to 11% of them, and 43 to 51% of the rays were reused. An earlier release had been idle for 14 to 27% on another day,
with one machine's network in trouble, so this rule's own gain is not known. The last 5% of the samples took 0.5 to 1.6 s in the finals of that run, which took 14 to 90 s. Two drafts took 1.6 and 1.1 s.

### Whether relights have regressed

At a2928fd1 two relights at `wide` reused 41 and 43% of their rays, against 45 to 50% in 0.2.0. The two builds before it have the same claims, and were not slower. These are later counts, of `waterfront` on 16 real workers with replicas of 10%.

| Rays reused, in each relight | |
|---|---|
| 0.2.0, on a machine with three times as many busy threads as cores | 50, 51% |
| 386401b2, on that machine | 49, 35% |
| The same claims, on a quiet machine | 51, 53, 53% |

So the claims lose nothing where speeds are steady, and can lose much where they are not. One cause was found by reading. A keeper that for a moment had no room for a unit, as when its disk is slow, took all its samples as begun.
From then on it stole as eagerly as under a new seed. That is mended, but its gain was not measured.

**Routes matter too.** A path that hopped left the rest of its hits on another worker, and loses them if a replica comes before the relight. On 24 simulated workers that really traced, a relight reused 43% while replicas were still coming, and 47% once they had all come.
An idle farm now copies between frames, which 0.2.0 did not, and a2928fd1 had no forecast to make those copies earlier. That would explain its figures, but was not shown on that farm.

**What lost (ef3fdedb).** Workers compared their shares of the work that each had done in the last frame, and not of their own tiles, and stole across passes only for the first preview.

| Seconds; rays reused. The model, 48 workers | As it is | ef3fdedb | And only from keepers with 1.3 times as much left | With 1.6 times |
|---|---|---|---|---|
| `field` | 6.54; 89% | 6.53; 89% | 6.59; 89% | 6.51; 90% |
| `skyline` | 9.00; 77% | 10.01; 74% | 9.72; 76% | 9.61; 77% |
| `waterfront` | 8.88; 83% | 9.07; 82% | 8.41; 83% | 8.72; 84% |

On the quiet real farm it reused 51, 52 and 49%.

**The aim of 1.5 times 0.2.0 is out of reach by stealing.** About 61% of the rays can be reused, since a moved sun has new shadow rays. The quiet farm's relight took 54 CPU seconds against 83 for a new seed, so all 61% would save about a tenth more.

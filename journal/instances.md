# Instanced scenes divide among the workers

**Topic:** Finding hits. **Question:** How is an instanced scene divided? **Answer:** Prototypes are cut into regions, and a ray carries up to four instances. **Key number:** 20 GB of prototypes and 20 M instances on 64 workers of 1 GB

**Decision.** Instances are listed only in the regions where they stand. Nearly every prototype is cut into
regions of its own, its parts, which are placed, cached and replicated like any other. A ray takes the transforms of up to four
instances with it, and goes from one part's holder to the next. No node needs all the prototypes or all the instances.
**Date:** 2027-01-05. **Status:** in use.

**Since this was written,** the instances that a ray carries have become errands, which may come from several regions ([one-tree.md](one-tree.md)).

## The problem

A prototype was either whole, and then resident wherever any of its instances was, or cut, and then all its instances were in the map
on every node, at 130 bytes each. A film set has large prototypes *and* millions of instances, so its prototypes stayed whole and went
to every worker. A check of commit 1b1c61a found three consequences.

- A scene of 2.6 GB was refused by 64 workers of 1 GB. The message said to add workers, which could not help.
- Twelve prototypes with 24,000 instances, 83 MB in all, needed 81 MB on each worker, whether there were 4 or 16. When they only just fitted, a
  worker could free a prototype only by evicting every region. Three workers read 306 GB for a scene of 264 MB.
- A narrow view of those took 9 times as long as one process, because a replica was charged for prototypes that were already resident.

`bench/forest.py` makes the test scene. It has 40 prototypes of foliage, the largest a thousand times the smallest, and any instance is
equally likely to be of any of them. Crowns overlap, and a ray through one meets 2.5 leaves on average, so it often crosses several.
At full size it has 20 GB of prototypes and 20 million instances. Most figures here are of a tenth of that, on workers that
have half the geometry's size to spare. Every farm image was compared with one process's, and was equal.

## The candidates

**Cut everything, and keep the instances in the map.** This was the existing mechanism, so it was only worked out. The map would be 2.6 GB on
every node, and would have 7 billion (instance, part) pairs where a ray can name 2 billion.

**Bring the parts to the rays.** A ray stays where its instances are listed, and parts are paged in. `ferry render --memory` does exactly this,
from the page cache and with no network, so it gives a lower bound. A wide view of the tenth took 0.5 s of CPU time with everything
resident, 8.7 s with half of the scene's size, and **19.6 s with a worker's 221 MB** (b277138, one run each). Scattered instances leave no locality: any
patch of the forest uses every prototype. Copying pays only for the hottest parts, and replicas already do that.

**Send the ray to the part, and back to the region for each next instance** (d19653b and a7111e5, with `FERRY_CARRY=1`).

**Send it with several instances.** When a part is elsewhere the ray sets that instance aside, searches what it can of the next
ones, and leaves with up to four. The map still has each prototype's tree, with 16 boxes a part, so most instances that a ray only grazes are
culled before any hop, and any holder can carry on through the prototype.

The tenth on 32 workers of 221 MB, 480 x 270 x 8, first and second frames. The machine was overloaded and each is one run, so trust the counts.

| | Wide: hops a path | Bytes a hop | CPU over one process | Narrow: hops | CPU |
|---|---|---|---|---|---|
| Back after each instance (a7111e5) | 11.5, 9.4 | 108 | 3.18, 2.20 | 5.3, 3.8 | 2.22, 2.03 |
| Up to four (a7111e5) | 10.1, 8.1 | 153 | 3.37, 2.21 | 4.7, 3.4 | 2.09, 1.74 |
| The same, on later code | 10.3, 8.0 | 155 | 3.77, 2.51 | 4.7, 3.7 | 2.46, 2.05 |
| **And its own instance first** (b277138) | 7.1, 6.1 | 188 | 3.27, 2.35 | 6.1, 3.7 | 3.03, 2.29 |

Carrying four saves an eighth of the hops and adds two fifths to each, and in CPU time the two cannot be told apart here. It was kept because a hop also
costs latency and room in a window, and the saving grows with the overlap. **The wrong guess** was that returns would be most of the hops. Most are
the two that every bounce needs: from the part that was hit to the region that lists its neighbours, and on to a part again.

So a ray that leaves a hit now searches the instance that it left before it goes anywhere, and passes over that instance later. A shadow ray
in foliage is often blocked there and never hops. That took a quarter off the wide view's hops. It is done only if the ray would
otherwise hop at once, since such a ray does not use the merged tree. The narrow view's first frame had more hops with it, which we did not explain.

## Details that matter

- **An instance that straddles regions** is listed in each, and would be searched from each, with hops. It is searched only from the region in which the
  ray enters its bounds. The clipped boxes cover the whole, so there always is one, and the ray visits it before any hit in the instance can be final.
- **Which prototypes stay whole.** The smallest do, up to a size at which their copies would add 16 regions' worth to each worker of 32. At first that was
  reckoned for 256 workers, and 2,000 small prototypes then put 18 MB on each of 8. If more than 40,000 would be cut they stay whole anyway, since each takes a region.
- **Placement.** In the order of the index, a ninth of the workers would list all the instances, and a few would hold most of the prototypes. Now
  each gets its share of the world, and a stretch of small prototypes with a stretch of large ones. That gives it an equal part of the bytes and of
  the prototypes, and spreads no prototype further than it must. `FERRY_PLAIN_RUNS` at a7111e5 restores the old order.
- **Fewer boxes for a part** of dense foliage made the map up to three times smaller and tracing no faster, so it was not committed.

## Figures

**The tenth on 30 workers of 234 MB, on a quiet machine of 32 cores** (83ce15a; three runs, each with a first and a second frame). The target is 2.5 times one process, and
the worst frame took 2.45. The one process was timed once, and the three runs share that time.

| | Wall over one process, first frames | Second frames | CPU over one process | Hops a path |
|---|---|---|---|---|
| Wide | 2.26, 2.01, 2.22 | 1.70, 1.67, 1.87 | 1.58 to 1.81 | 6.0 to 6.5 |
| Narrow | 2.23, 2.45, 2.36 | 2.11, 2.24, 2.12 | 1.95 to 2.16 | 3.7 to 3.9 |

**The tenth on 16 workers of 418 MB** (640 x 360 x 8; first and second frames; one run each). The machine had a load of 60 on 32 cores, so the wall times are too high.

| | Wall over one process | CPU over one process | Hops a path | Busiest over mean |
|---|---|---|---|---|
| Wide | 3.74, 2.52 | 2.12, 1.59 | 5.8, 4.2 | 1.13, 1.10 |
| Narrow | 2.67, 1.96 | 2.01, 1.62 | 3.1, 2.3 | 1.13, 1.13 |

**At full size** (a1db70d, before a ray searched its own instance first), on 64 workers of 1 GB and one thread, on 8 machines. The source is 60 MB, and `ferry push` took 5 min 54 s.
Frames are 1920 x 1080 x 16, one run each. No worker passed 700 MB, and `ferry verify` found 4 crops equal. No such machine holds the scene, so there is no time for one process.

| | First frame | Second | CPU a path | Hops a path | Bytes a hop |
|---|---|---|---|---|---|
| Wide | 56.8 s | 42.0 s | 61 µs | 11.0 | 180 |
| Narrow | 43.6 s | 35.1 s | 53 µs | 5.3 | 236 |

**With one machine killed** 15 s into a first wide frame, it took 109 s. Nothing thrashed: loading took 1.9% of the time. It traced 36% more rays, with 30% more hops each.
The likely cause of the first is that four healthy workers of a second machine were called down for half a second, 42 s later, which restarts their work. The second is the price
of the loss: the heirs have less room for replicas. On the tenth, losing 4 of 32 workers took
the hops a ray from 1.27 to 1.60 and the CPU time from 64 to 78 s, so an eighth of the farm costs about two fifths in time.
Giving a worker's second copies to 8 peers and not 32 scatters less, but gave 1.55 hops a ray, so the room for replicas is what matters. It was not committed.

The memory that a worker needs is the index and its share: `Placement.NeedsLessOfEachWorkerTheMoreThereAre` checks that for 3 to 48 workers. The tenth's index is 5.7 MB.
`ferry bake` made the tenth in 49 CPU seconds and 150 MB.

## What it costs

- The harbor's waterfront, which has no cut prototype, took 1.6% more CPU time in one process (9e1e240; three pairs that shared a core). Skipping the new
  stage's check did not win that back.
- One process took 1.04, 1.15 and 1.43 times as long on the wide, narrow and grazing views as with whole prototypes, because it enters each part
  at its root. That was before the merged tree, which wins it back where there is memory for one.
- **Sparse prototypes miss the target in a narrow view.** The twelve prototypes above are thin clouds, and a path crosses 41 parts. On 4 workers with half to spare, it took 3.1 times the CPU
  time of one process, at 2.8 hops a path; one process has a merged tree, and the workers have no room for one. With 220 MB each it took 2.1 times, against 5 before.
- A scene with a few instances of a large prototype used to have them in the map. Now a ray visits their region first. That region is soon
  replicated, but with `--replicas off` it is a hop more: the simulator's yards have 65% more hops than with no such instances.

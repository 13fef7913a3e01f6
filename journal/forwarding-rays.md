# Rays go to the geometry

**Topic:** Rays between workers. **Question:** Do rays move, or geometry? **Answer:** Rays move, peer to peer and with no stack. **Key number:** 1.07 hops a path with tight boxes, 6.25 with bare cells

**Decision.** Rays move to the geometry, from worker to worker and with no traversal stack.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** the relay grid ([transport.md](transport.md)) and replicas ([replicas.md](replicas.md)), which this
entry calls open or missing, have been built.

**Problem.** The studio's frame is 2.12 G paths over 1.5 TB, on 400 workers of 16 GB. The geometry alone
is six workers' worth. Something has to move: rays, or geometry.

This was settled before any code, by reading other systems and by trace replay on a 15.2 M triangle
city. None of the figures below are Ferry's; [baseline.md](baseline.md) has those.

**Options.**

| | Seen in | Why not |
|---|---|---|
| The whole scene on every machine | MoonRay's Arras | Adds speed, not room |
| Every ray visits every machine | Barney, Kilauea | Traffic grows with the farm |
| The ray carries its BVH stack, and a coordinator schedules bags of rays through a relay | R2E2 | Its logs show 147 transfers and 9 kB a path, and 53 M rays waiting. Killing one worker of 28 ended the job. On one machine it used 6.9 times pbrt's CPU |
| A replicated top tree, peer to peer | FlexRender | The nearest to ours. 128-byte rays; ends a frame on a silence timer; 1.8 times faster on 4 times the machines |
| Approximate proxies for far geometry | Several recent papers | They change the image |

**Chosen.** A small map on every worker, rays with no stack, peer to peer, and the coordinator off the
ray path. In the replay, 16 tight boxes a region cut the hops of a waterfront path from 6.25 with bare
k-d cells to 1.07, and putting neighbouring regions on one worker saved a further 1.6 to 2.7 times.

**What the same experiments warn of.**

- *Messages are the cost.* On one-core test machines a ray cost about 1 µs in a 64 KB message and 4 µs
  in a 4 KB one, and a full mesh of 400 took over 30 s to form. So rays, results and notices for one
  peer share a batch across jobs, and connections are made only when first needed. Whether to relay
  over a grid is still open.
- *Hot regions.* With no replicas the busiest of 400 workers carried 12 to 230 times the mean. Compact
  screen patches with replicas of 2% of the geometry brought that to 1.05. Ferry deals compact patches
  already, and has no replicas yet, so it is as uneven as this predicts.
- *A closed space defeats locality:* 5 hops a path, to nearly every peer, whatever is replicated.

No system that we read recovers from a lost worker in mid-frame, or claims the same bits twice. Both
come here from one property: a sample is a pure function, so anything may be traced again.

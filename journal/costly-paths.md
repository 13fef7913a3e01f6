# Costly paths on a large farm

**Topic:** Rays between workers. **Question:** Why did fur and smoke leave 400 workers idle? **Answer:** Homes hoarded paths, and the last ones hopped a thousand times. **Key number:** A working frame of `regatta` takes 16 s, down from 26

**Decision.** A home has out at most an eighth of its share of a job. Paths of many rays get smaller turns. In a turn of few rays, the hop of a path through fur, skin or smoke pays much more toward a replica.
**Date:** 2027-01-08. **Status:** in use.

## The problem

The first working frames of the production shots on [400 workers](wide-runs.md) took 26 to 53 s, where their tracing and shading would need 5 to 18. Workers were idle for 27 to 56% of the time, and the first preview came at the very end.
Each worker logged its queues ten times a second.

- **Homes hoarded.** A window is 58,000 paths, and a worker's share of such a frame is 83,000. On a cold farm a path leaves at once, so a home started nearly all its patch in the first second, and nothing was left to steal.
  The homes of the fur then traced for the whole frame, with 20 MB in their inboxes.
- **Turns took half a second,** and a ray waits for two at each hop.
- **A few paths made a thousand hops.** In `regatta` fewer than ten pieces were open for the last 3 s. Such a path goes round a few regions, which have far too few visits to be bought.

## What each change gained

The first column ran on machines of a later generation, after other frames. The other two each began on a cold farm, on the same machines. Each is one run.

| Seconds; first preview; GB of replicas | ac09fe62 | Smaller windows and turns (5871cb68) | And the last paths' rent (bd6c4a84) |
|---|---|---|---|
| `regatta` | 26.3; 25.8; 44 | 26.5; 24.5; 29 | 16.5; 16.3; 50 |
| `fur` | 34.3; 33.1; 47 | 31.4; 30.4; 26 | 22.8; 21.3; 37 |

**The wrong guess was that balance was most of it.** With smaller windows 95% of `regatta` was done after 19.9 s and not 23, but the frame still waited as long for its last paths. The windows and the turns were not
measured apart.

The rent is a turn's worth, 1,024 visits, divided among the rays of a turn of at most 64. Ordinary paths do not pay it, since a draft's tail would then copy regions that it never uses again; that was not measured.

**What is left.** The preview still comes with the end of the frame, because it needs the longest of two million paths. A preview that left out a few pixels would break the promise that a tile's samples are whole.

## What the longest paths do

`ferry_load_simulator --harbor 100MB --production --workers 32 --width 256 --height 144 --spp 32 regatta` shows the late preview. Its regions are small, so for these figures replicas were made 16 times as dear.
The longest path of `regatta` made 183 hops among 9 workers, and that of `fur` 147 among 3. Three quarters of those were in walks under the skin.

| Seconds; first preview. One run each | `regatta` | `fur` |
|---|---|---|
| As it is | 2.92; 2.66 | 3.72; 3.50 |
| A turn of the first pass takes no later rays, and so pays the last paths' rent | 2.87; 2.26 | 3.54; 3.14 |
| And no second turn of later rays is queued during a preview | 2.70; 2.24 | 3.53; 3.12 |

Neither rule is in use: they were not run with faults, on other shots or on real machines. Replicas had probably filled their room here, so the rent could do little.

A walk ignores hair, and yet visits every region whose boxes it crosses, even one that has only curves. An index that listed such regions would spare it those hops. That was not measured.

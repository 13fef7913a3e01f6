# Work that is under way

**Decision:** A tile's open units follow it to its next first keeper, and speed is judged by the CPU time that lasts. **Date:** 2027-01-09. **Status:** only the measure of speed is in use.

## The problem

[100 workers on three cores](bugs/many-workers-repeat-their-work.md) finished no piece, since tiles moved more often than pieces ended.

## What was tried

The `fur` shot of a production harbor of 200 MB has 5.2 million rays. Each row is one run, on a machine with a load of 60 to 100.

| Design | Most workers relieved | Rays, over the frame's | Recorded |
|---|---|---|---|
| d44ac740 | 62 | 6.2 | 0% |
| A resting worker's power is discounted, and the last keeper gives its units to the next | 84 | 4.9 | 0% |
| Power is a median of seven, every former keeper is asked and keeps its units, and deals are spaced | 27 | 1.8 | 100% |

The first guess was that workers that often rest only seem fast. They do, but the logs showed a larger cause: one worker with a core to itself for a second traced two fifths of the farm's rays.
Asking only the last keeper probably failed because tiles moved again before it had its own answer.

What the third row still wasted was speculation. The first piece to end, after 50 s, made all the others overdue, since a stolen piece's usual time was capped at 4 s. The quickest piece of late is now a measure too, up to 30 s.

## Why the rest was taken out

The moves, the spacing of deals, the patience before speculating and the count of discarded paths are in bcb50828. With them the reproduction ended after 1.1 times a frame's rays, but:

- `Stalls.NoCountFallsIfEtcdForgetsOnlyCountsAndAKeeperIsLost` had no preview in 60 s, perhaps for that patience, which can reach 90 s.
- `WorkUnderWay.OutlastsTheDealingOfTilesToNewcomers` still discarded 35% of the frame.
- Nobody had tried them with workers that are really slow or frozen.

# A worker that is short of memory

**Topic:** Storage and memory. **Question:** What if a worker's regions do not fit? **Answer:** It evicts little at a time, and reads only for its largest groups of rays. **Key number:** A quarter short costs 2.5 times the CPU time

**Decision.** A farm refuses a scene if one lost worker would leave another more than an eighth short of memory. A worker that is short
anyway evicts little at a time, reads regions only for its largest groups of waiting rays, and gives up replicas. `ferry status` names it.
**Date:** 2027-01-05. **Status:** in use.

## The problem

A scene was accepted if it fitted exactly, and a worker that inherited regions then read them from disk again and again. At 1b1c61a a scene of instances stood at 72% for 146 s
while three workers read 306 GB, and the job gave no reason. [Dividing the prototypes](instances.md) removed the worst of that, but a forest uses
every region in every turn, so a worker that was 3% short still read nine times the scene for a small frame.

## What was tried

A hundredth of the forest, 235 MB, on four workers whose memory was cut after the push. The figures are MB read for a wide view of 259,000 paths, one run each. The first three rows
were measured with twice the paths, and are halved.

| Short by | 3% | 10% | 25% | 50% |
|---|---|---|---|---|
| Evict an eighth of the budget at a time (9e1e240), replicas off | 1,140 | 4,430 | 11,500 | over 25,000 |
| Evict a sixty-fourth | 360 | 2,630 | over 10,000 | |
| And take turns eight times as long while evicting | 420 | 2,580 | 9,790 | over 16,000 |
| And serve half of the waiting rays in a turn, largest groups first | | 1,980 | 5,080 | over 20,000 |
| The same with replicas on (cd44f16) | 1,010 | | 5,440 | |
| The same with ordinary turns | 1,100 | | 5,470 | |
| Long turns, and serve a fifth | 1,000 | | 3,660 | |
| **Ordinary turns, and serve a quarter; replicas on** | 1,000 | 1,920 | 4,090 | 15,070 |
| Its CPU time, over that with a fifth to spare | 1.6 | 1.8 | 2.5 | 5.8 |

The last rows include the hops that replicas no longer save: 5.1 a path against 2.9.

**The wrong guess was longer turns.** A turn is as long as the rays at hand allow, and the windows bound those. The waste was at the end of each turn, where the
last few rays each paid for a read. Now they go back to the worker's own inbox, and wait there for company.

Replicas are promised an eighth of a worker's room even when its own regions need all of it, since most of a harbor's regions are out of view. In a forest that made a
worker that fitted short. So replicas now give up a byte of that promise for every eight that a frame reads again.

## What remains

The cost grows with the square of the shortfall, not in proportion: a path meets more absent regions, and each of those has fewer of the rays in flight. That
is mild up to a quarter and steep at a half. These reads came from the page cache, and a slow disk makes them dearer. `ferry render --memory` took 17 times as long on a forest
with memory for half of it, before its rays too [waited for each other](bugs/large-region-read-for-every-ray.md).

The rule for admission covers the loss of one worker, not of a whole machine. A farm of two is not held to it, or its second worker would add no room.

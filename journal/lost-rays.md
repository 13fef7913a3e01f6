# What a lost ray costs

**Topic:** Rays between workers. **Question:** What is traced again after a loss? **Answer:** Only the unfinished pixels of attempts that fall silent. **Key number:** Losing 8 of 400 workers retried 2.9% of a frame, down from 21.9%

**Decision.** Whoever may have lost a message tells every home. A home then traces again only the unfinished *pixels* of those attempts that
fall silent for a second.
**Date:** 2027-01-05. **Status:** in use, but a home now [asks](roll-call.md) before it takes silence for loss.

## The problem

At the studio's size, the loss of 2 workers of 400 had 23 to 28% of a frame traced again, and one frame that was 95% done after 18 s ended after 44 s.

- **The quarter was attempts, not unrecorded tiles.** Nearly every attempt of 4,096 paths sends some ray to the hottest machine. So none that was started
  in the 3 s before the news could finish, and 3 s is a quarter of the frame. In the load simulator 24 of the 26% were retries by homes.
- **The tail was silence.** Workers hear of a death at different times. A home that had heard, and begun again, lost new rays through a worker that had
  not. Those rays were reported to nobody, like any on a broken link or at a stalled relay, and their home waited 20 s.

## The options

- *Keep forwarded rays until they are confirmed, and send them again.* Not built. The dead worker may have passed on some of their offspring, so light could count twice.
- *Count credit for each path.* Not built. Shadow rays would have to name their sample, and results could not be merged.
- **Count credit for each pixel** (e06cd71). Results were merged by pixel already. It costs a byte for a lit pixel and three for a dark one.
- *Remember whose rays each link holds.* Not built. A relay does not read the parcels that it carries, and a sender never learns what was delivered.
- **Tell everyone.** A report is ten bytes for each worker, at most five times a second. A false alarm costs nothing unless an attempt is silent for a second.

## Results

Simulated, 400 workers, 4K x 64, the hottest machine's two workers lost without a word (6ab3da8). The leader's quicker news, 1.3 s, is part of the gain.

| Lost | Seconds | Traced again |
|---|---|---|
| Never | 13.3 | 0 |
| At the start | 13.5 | 0.15% |
| Half-way (ae2b8d1) | 13.7 | 1.7% |
| At 95% | 14.5 | 1.0% |

On 400 real workers, eight were destroyed half-way, once with each design. The frame took 57.3 s with 21.9% retried (T = 22.8 s), and then 16.3 s with 2.9% (T = 16.3 s).

The share grows as the farm shrinks: 2 workers of 48 cost 9% of a frame of 6 s. A pixel has 32 paths, so a view in which every path hops several times would lose most of
what is started before the news.

## Why frames retried paths with no fault

A job's counters now give each retry's cause. In 31 real frames with no fault, two retried anything. The cold one did because calls for texture pages failed while hot workers
were swamped, and because of dropped messages. `market` retried 0.05% after dropped messages. None was shed, and none timed out. After send windows, and with calls
for pages that wait, 38 real frames retried nothing.

On 48 simulated workers, rays of later jobs and passes could wait behind others for longer than the 4 s that an attempt was given. Since losses are now reported, that limit is
only a last resort, and is 12 s on a farm of any size.

The 0.3% that `aerial` once retried on 32 workers was not reproduced, since its code had no such counters. In the old code with no fault, shedding was the only cause of retries that the
load simulator showed, and `aerial` shed most.

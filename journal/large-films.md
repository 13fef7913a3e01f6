# A worker's bookkeeping does not grow with the film

**Topic:** Balance. **Question:** Why was a 16K frame on two workers traced at a fifth of the rate? **Answer:** Each plan walked all of a worker's tiles; now it looks only at those that it changes. **Key number:** 0.76 of an HD frame's rays a CPU second, up from 0.18

**Date:** 2027-01-10. **Status:** in use.

## The problem

Every plan, however small, had the keeper look for old and missing states in all its tiles, and had the scheduler list the next unit of each afresh. On a small farm a plan follows each heartbeat, 50 times a second,
and each heartbeat listed all the job's states. With 129,600 tiles on a worker, that was about 70% of its time.

## The design

- A review looks at the tiles that a plan has amended, those with open units or missing states, and 512 more in rotation. The rotation finds states that were lost to damage, of which nothing gives notice. A worker with up to 512 tiles behaves as before.
- `NextUnits` keeps its order and its count of the samples left as tiles get on.
- A heartbeat that listed n states is followed by 10n µs without another, unless a goal is reached or the usual 400 ms have passed.

**Not built:** reports that list only the states that have changed. They would end the last cost that grows with the film, on the leader too, but a report would then no longer be whole in itself, and a lost or ignored one would have to be noticed.

## Figures

Two real workers of one thread traced the 10 MB harbor's `street` for 20 s at each size, once each, on a busy machine.

| Thousands of rays a CPU second | 1920 x 1080 | 15360 x 8640 | The leader's CPU seconds at that size |
|---|---|---|---|
| Before | 435 | 80 | 5.0 |
| After | 454 | 345 | 5.0 |

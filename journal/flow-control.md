# Bounding the rays in flight

**Problem.** Rays go round in cycles between workers, and one worker may be wanted by all. Limits on each
worker only move the backlog, as R2E2's logs show: 53 M rays were waiting in its storage.

**Given.** Homes start paths within a window; busy workers shrink it; a full worker sheds its youngest
attempts, and never stops reading.

**The window counts credit, not paths.** A path at 64 bounces can leave 64 shadow rays behind it, so a
window of paths bounds nothing. Credit bounds the rays that can exist. It starts small enough that all the
homes together cannot fill half of one worker's pool.

**A busy worker tells the home when the rays arrive,** and does not mark the rays themselves. A mark would
come home only after the very queue that it warns of.

**Wrong guess: a queue is long when it is a quarter of the pool.** On the standard harbor (1920 x 1080 at
one sample, 32 workers on one busy machine) nothing was shed, yet attempts kept timing out. A quarter of
the pool is 6 MB, or 120,000 rays: seconds of work for a worker that is also reading textures from disk.
Young attempts waited behind old ones until their 4 s deadline called them lost. Since d5242a0 a queue is
also long when it holds more than the worker got through in the last 200 ms, and parked hits are kept to
256 KB a thread. One run each, and the load differed, so read only the retries:

| Paths traced again, of 2.07 M | By bytes (f5b0edb) | By delay too |
|---|---|---|
| waterfront | 268,769 | 18,432 |
| market | 384,015 | 0 |
| aerial | 0 | 0 |

**Old work first, but not only.** Strictly by age, a home that is ahead could wait without limit at a hot
worker, and could not tell that from loss. One turn in four therefore takes what has waited longest.

**A slow worker** is not down, so no timeout finds it, and every path that crosses its regions goes at its
pace. CPU time hides it too. So workers report rays traced and time with work in hand, by the wall clock,
and the leader relieves one that is always busy and four times slower than the median. Its second holders
take its rays. Four is a judgement: regions differ in cost, and a mistake only spreads that worker's load.
[fault-costs.md](fault-costs.md) has what it costs.

**Left for the speed work.** An idle worker sends small batches every few milliseconds, also to a peer that
is the bottleneck. On 32 one-core machines waterfront's messages held 15 rays each, and the frame ran at
71,000 paths a second against aerial's 365,000.
[hop-cost.md](hop-cost.md) has what came of that, and how the window has changed since.

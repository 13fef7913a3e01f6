# Bounding the rays in flight

**Topic:** Rays between workers. **Question:** What bounds the rays in flight? **Answer:** Fixed credit at each home and a send window for each peer. Rays that cannot go on return home. **Key number:** 38 frames on real machines retried no path

**Decision.** No worker throws rays away because it is busy. A ray that cannot go on is returned to its home, which has room for it,
and is routed afresh a little later. Each sender has a window for each peer, which only the peer's echo opens. A home's window of
credit follows its memory ([how](bugs/tight-farm-sheds-its-work.md)).
**Date:** 2027-01-05. **Status:** in use. It replaces busy notices, an AIMD window, slack and shedding at servers.

## The problem

Rays go round in cycles between workers, and one worker may be wanted by all. The first design had each home steer one window
by the notices of busy workers, and a full worker shed its youngest attempts. At the studio's size (400 workers of 15 GB) it failed in two ways.

- **Storms.** Up to 121% of a frame's paths were traced twice, while no worker used more than 2.3 GB. The windows of 400 homes could
  together be far more than one inbox of 96 MB. One shed ray cost its whole attempt of 4,096 paths, whose retry went to the same worker.
- **Idleness.** A home had one window for all its rays, so one hot worker stopped homes that had other work. New views left half the farm idle.
  Rays that were already in the hot queue gained nothing from replicas that came later.

The [load simulator](load-simulator.md) showed the idleness, and the storm at 96 MB a worker. A run at 15 GB was too slow, and was stopped.

## The options

1. *Windows so small that all homes together cannot fill one worker.* Not built. At 96 MB and 1,000 homes each could have four paths out.
2. *Credit from every receiver to every sender, with rays held at the sender.* Not built. A sender in the middle of a path has no room
   reserved for rays of other homes, so it would have to return them anyway.
3. *Return to the home, with a rate limit for each peer* (e06cd71, 4a80b74). The limit doubled every 100 ms unless rays came back.
4. **Return to the home, with a window for each peer** (ae2b8d1).

Returning makes storms impossible. With 1.9 GB for each thread a home has room for as many rays as it has credit, so nothing is shed. With less it
overcommits up to eightfold, since a credit is seldom a ray. If it then overflows it retries a few pixels and halves that job's window, which no other home notices.

Simulated seconds, and the share of paths traced again, by retries and races together. One run each; a run is deterministic.
The last column also has a better replica policy and no dealing of patches in mid-frame, so it overstates the gain of this work alone.

| | Shedding (7232500) | Rate limits (e06cd71) | Windows (6ab3da8) |
|---|---|---|---|
| 100 workers, `waterfront` cold | 17.9 s, 0.8% | 15.5 s, 7.8% | |
| The same, warm | 16.0 s, 1.1% | 12.6 s, 0.7% | |
| 100 workers, `aerial` | 21.5 s, 0.6% | 19.5 s, 6.1% | |
| 400 of 96 MB, `waterfront` | 6.3 s, 12.6% (1.6% shed) | 5.1 s, 14.4% (none shed) | 4.8 s, 0.19% (none shed) |
| 400 of 96 MB, `aerial` | 9.6 s, 19.7% (11% shed) | 7.2 s, 8.8% (none shed) | 6.3 s, 0.04% (none shed) |
| 400 of 3.5 GB, `waterfront` cold | 26.1 s, 4.1% | | 14.8 s, 0.05%, with messages four times as dear |
| The same, warm | 18.2 s, 1.5% | | 13.3 s, 0 |

With 1,000 workers of 96 MB, and an election in the second of two cold frames, nothing was retried, and races took 0.5% and 0.25% (93f8a84).
On 400 real workers, with rate limits, 33 frames shed nothing, six finals at once and an election included. With windows (da028ff), 38 frames
retried no path at all: 29 on 400 workers, two on 1,000 of 96 MB, and seven others.

**Why windows won.** A rate limit grows while it hears nothing bad, and a worker whose loop is swamped says nothing. At 400 workers and
150 µs a message, the hottest server had 12,000 messages unread. The farm stood still for 3 s, and the leader called that server down. A window needs an
echo, so the same frame ran without a pause. Probes cost the receiver no state, and a lost one is made good by the next.

## What else went wrong

- **Previews came late** (8.3 s against 2.3 s), because later passes ran ahead and filled the hot queues. Each pass now has its own windows, and only
  rays that would be traced first count as a queue. The preview was then back at 2.5 s.
- **Work was traced twice with no retry.** Homes now run far ahead of the recorded counts, so dealing the patches again in mid-frame threw away 7 to
  17% of a cold frame. That dealing has been deleted.
- **Races took up to 49%** of a frame without replicas. Idle workers raced pieces that were only waiting for a congested server, and so added to its
  load. Now only loans are raced, and only when they are late by the racer's and the keeper's own experience too. Pieces of a job that is not first age
  an eighth as fast. The last of five jobs had raced 20% of its paths. It now races none.
- **Fourfold overcommitment was too little** for the simulator's workers of 512 KB. With seven paths out, one seed ran past its four hours. With eightfold it takes one.
- **A quarter of the pool was too little for the inbox** of a tiny worker with slow turns. The inbox and the deferred rays now share three quarters.

## Each controller switched off

Three seeds each, at 6ab3da8, where `bench/flow_switches.sh` has the switches. 192 workers, cold, 150 µs a message, simulated seconds.

| | `aerial` | `market` | No replicas | A draft, the fourth time |
|---|---|---|---|---|
| All on | 7.6, 7.1, 7.4 | ?, 8.2, 7.6 | 6.0, 5.9, 5.6 | 0.7, 0.6, 0.6 |
| No send windows | ?, 12.9, ? | ?, ?, ? | ?, ?, ? | |
| Windows double, and do not quadruple | 7.8, 7.4, 7.4 | ?, 8.2, 8.8 | 5.8, 6.1, 5.6 | |
| A queue is long at 600 ms, not 200 | 7.4, 7.4, 6.9 | 7.7, 7.6, 7.3 | 5.9, 5.7, 5.9 | |
| 1,500 messages a second when idle, not 4,000 | | | | 0.7, 0.8, 0.6 |
| Short turns are not spaced | | | | 0.6, 0.7, 0.6 |

A question mark is a run that did not end within 100 s of the machine's time. The windows stay, and the idle rate is 2,000.
Longer queues gained mostly by causing fewer races. Once races were mended (9acd76e) they were level with four jobs at once, and
starved later jobs into timeouts, so the limit stays at 200 ms.
The spacing of short turns stays for the CPU time that it saved on real workers ([hop-cost.md](hop-cost.md)).
Hurrying always, and the back-off by round trips, have **not** been judged in warm frames: those runs did not end in time. The back-off stays for what it mended
at the thousand size ([transport.md](transport.md)).

## From the first design

These findings led to it. Its windows and notices are gone, but credit, the order of the inbox and the relief of slow workers remain.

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

## A window that came back too soon

With the eightfold overcommitment, the simulator's instanced scene on nearly full workers (`--tight`) made no progress for two minutes in 4 of 60 seeds.
Its rays are up to six times the usual size, so homes overflowed even at a sixteenth of their window, and the window doubled again every 5 s whether or not
any ray had come home. Allowing six halvings left 1 failure in 60. Restoring the window only after a piece has finished left none in 100.

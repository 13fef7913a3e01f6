# Replicas of hot regions

**Topic:** Balance. **Question:** Who chooses the replicas of hot regions? **Answer:** Each worker, by rent or buy. The leader assigns more where a server is still overloaded. **Key number:** `market` in 5.8 s with assigned replicas, 22.3 s without

**Decision.** Each worker chooses its replicas by rent or buy, and the leader assigns more for servers
that are still overloaded. This entry calls the workers that hold those "deputies". The limit of 2%, buying sooner and the scattered
order have since gone: see [new-views.md](new-views.md) and [balancing-controllers.md](balancing-controllers.md).
**Date:** 2027-01-04, amended 2027-01-05. **Status:** in use.

**The problem.** With each region traced by one worker, the busiest of 32 did 2 to 20 times the mean's work,
and a frame took 3 to 24 times as long as in one process ([baseline.md](baseline.md)).

## Three policies

All three hold copies in memory only, within 2% of the geometry, and fetch them from peers along a tree.

- **Rent or buy** (73a19fc). Each worker copies a region once its own rays' visits would have paid for the
  copy. Other rays go to the region's server. The leader knows nothing.
- **Planned** (fe2674e; builds from 6cd7b44, with `--plan-replicas`). Workers report their pilot's visits, and
  again at each doubling. The leader gives each region copies in proportion to its visits, fills each worker
  with what it visits most, and sends other rays to any holder.
- **Rent or buy, with deputies** (a020a7b, which removed the second). As the first, but the leader deals runs
  of a swamped server's regions to workers that are sent few rays.

The small size: 16 workers on 16 cores, 960 x 540, 8 samples (`market` 3). All are on the code of 6cd7b44, the
third with its change applied. They ran alternately, three times, while the machine's other cores were busy.
Seconds are the median and the worst; the rest are medians. Images were not compared in these runs.

| | Rent or buy | Planned | With deputies |
|---|---|---|---|
| **First frame**: seconds; busiest over mean; MB copied | | | |
| `waterfront` | 8.0 (9.2); 1.46; 221 | 8.3 (10.7); 1.37; 424 | **6.8** (8.1); 1.23; 249 |
| `aerial` | 8.4 (8.8); 1.31; 224 | 8.2 (8.3); 1.31; 417 | 8.4 (8.6); 1.30; 259 |
| `street` | 5.9 (7.4); 1.30; 81 | 8.8 (10.9); 2.03; 356 | **5.7** (6.5); 1.22; 97 |
| `market` | 25.9 (27.6); 4.19; 175 | 16.6 (24.4); 2.72; 272 | **9.9** (12.4); 1.90; 252 |
| **Second frame**: seconds; busiest over mean; hops a path | | | |
| `waterfront` | 6.0 (6.3); 1.12; 0.46 | 5.6 (6.1); 1.11; 0.51 | 5.4 (5.9); 1.07; 0.55 |
| `aerial` | 6.7 (7.0); 1.39; 0.81 | **6.5** (6.7); 1.29; 0.81 | 7.2 (8.1); 1.31; 0.98 |
| `street` | 4.7 (5.5); 1.06; 0.07 | 4.6 (5.8); 1.05; 0.04 | 4.3 (5.3); 1.06; 0.08 |
| `market` | 22.3 (27.1); 3.78; 1.96 | 13.4 (20.6); 2.15; 2.82 | **5.8** (8.1); 1.34; 3.13 |

**Wrong guess:** that on a farm this small, rent or buy and the lending of units would be enough. In the market
every worker buys the same hottest regions. The rest of the hall belongs to two or three servers, and a path
that gets there stays there. Fewest hops was the slowest frame.

The planned policy spreads that load, but by chance rather than by weight. It also copies the whole allowance
whether or not that pays, after waiting for the leader, so it starts slowest on `street`. Deputies won
overall, at the price of more hops, and of about a tenth on `aerial`.

## What came after

Each of these is one run unless it says otherwise.

- **Buying sooner** (284baec). On 64 real machines a first frame was still copying at its end. While the shelf
  has room and most of the frame is to come, a visit now counts up to eight times. Small first frames went from
  8.6 to 7.2 s and 9.0 to 7.0 s, but the second frames moved nearly as much, so much of that is noise.
- **Burdens in time, not rays** (a7c18ce). On `aerial` every worker was sent as many rays, yet one did 1.8 times
  the mean's work: a ray costs 3 µs on some servers and 14 on others. With this and the next change, `market`'s
  busiest worker at the standard size fell from 1.31 to 1.04.
- **Tiles in a scattered order, and longer memories** (7b051a2). The number of duties swung between 117 and
  1,051 within a frame, chasing hot spots that moved as homes swept their patches. On 100 M triangles and 32
  idle cores, a second `aerial` frame took 24.9 s scattered and 25.7 s swept, and copied 1.4 GB against 2.3.
  [balance.md](balance.md) saw no gain from shuffling on an earlier build, so the gain in time is unproven.
- **Small scenes** (ff3e874). 2% of a small scene is less than one region, so one worker traced a whole floor.
  The allowance is now a sixteenth of a worker's memory if that is more. That is under 2% at every named size.

## Tuning did not help `aerial`

Its workers were idle for about a fifth of the frame. Each patch sees more regions than 2% holds, so some 0.7
hops a path remain. A few servers of dear regions stay busy, and those that serve regions out of view wait for
rays that they have sent away. Second frames of 32 samples, on 100 M triangles and 32 idle cores, where the CPU
time spread evenly would be 18 to 20 s:

| Deputies are named at this share of a worker's time | Duties may fill | Seconds | Busiest | Hops |
|---|---|---|---|---|
| **0.7** | **a third** | 23.2, 21.4 | 1.25, 1.20 | 0.73, 0.67 |
| 0.45 | a third | 24.9 | 1.28 | 1.02 |
| 0.2 | a third | 22.7 | 1.22 | 1.06 |
| 0.7 | four fifths | 23.8 | 1.24 | 0.66 |
| 0.5 | four fifths | 22.6 | 1.17 | 1.12 |

None stands out from the noise, so the cure was not in these constants. [balance.md](balance.md) has what it was.

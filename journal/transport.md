# Messages between workers

**Topic:** Rays between workers. **Question:** When does a message leave, and by which link? **Answer:** By one flush policy, over a relay grid 24 wide. **Key number:** 1.5 M messages a frame on 400 workers, down from 2.5 M

**Decision.** One policy says when a batch leaves (`worker/flow/flush_policy.h`): every 250 ms in the middle of a big frame, and sooner only for a worker
that is in a hurry or idle. Workers form a grid that is always 24 wide.
**Date:** 2027-01-05. **Status:** in use. The sections from "Pacing" on describe the
earlier design, from which the grid and the timing of round trips remain. [market.md](market.md) says why heavy parcels no longer skip their relay.

## One flush policy (22e7305)

Five files decided when a batch left. On 400 real workers a warm frame sent 2.5 to 3 M messages, and so did `street`, at ten hops a message. Sockets took 8% of the
workers' time, and the tunnels about 12% more. Since a home's window is now large and fixed ([flow-control.md](flow-control.md)), latency in mid-frame costs nothing.
So the slack that busy notices gave is gone, and haste is the exception. A simulated warm frame on 400 workers went from 2.1 M messages to 1.1 M,
and a real one from 2.5 M to 1.5 M (da028ff).

The grid's side was the root of the highest worker number, so the 401st worker changed every link. A fixed width of 24 gives 39 links at 400 workers, where a square
gives 38, and 64 at 1,000, against 62. Up to 24 workers it is a mesh, so the mesh as a second mechanism is gone, with its option. This was chosen by counting links, and was not timed.

## The worker's loop

The plan was to sum local results on the compute threads. **It was not built,** because the profile did not bear it out. Results are merged by pixel before they reach
the loop, and summing them, local or not, is 8% of the loop's time and 0.5% of the worker's. The rest is mostly waking and being woken, once a turn.
Two turns are now queued for each thread, where there was one spare in all.

The loop's CPU time over that of all other threads, for three frames of `aerial` at 64 samples, the first cold. Two sealed workers, on a machine so busy that wall times meant nothing:

| Threads a worker | | | |
|---|---|---|---|
| 4 | 4.8% | 4.5% | 3.9% |
| 8 | 4.2% | 3.0% | 3.1% |
| 32 | 6.5% | 1.9% | 2.2% |

These frames had at most 0.14 hops a path. Four workers of 4 threads, at 0.45 hops, gave 5.2 to 6.6%. So one loop can feed about 16 threads of a view that hops, and 32 only if most paths stay.
On the same 400 real cores, 100 workers of 4 threads took 10.9 s for a warm frame, and 400 of one thread 14.5 s.

`bench/threads.sh 32 1 4 8 32` ran three times at e288e14, on a machine that ran nothing else. It times two warm frames of `aerial` at 960 x 540 x 32.

| Threads a worker | 1 | 4 | 8 | 32 |
|---|---|---|---|---|
| Seconds, the least and the most of six frames | 4.3 to 4.7 | 3.9 to 4.3 | 3.7 to 4.1 | 3.1 to 3.3 |
| The share of its time for which a worker's loop ran | 9% | 19% | 23% | 31% |

So the largest worker is the fastest, and its loop is idle for two thirds of the time. That worker is alone and forwards no rays, so all its results are of paths that never left.
Summing them on the compute threads would not shorten the frame.

## The first design

**Problem.** A message costs as much as hundreds of rays. Each peer's batch left after a millisecond for each
worker in the farm, and eight times sooner from an idle sender. So a busy worker could be sent 8,000
messages a second by idle peers, and on real machines a message carried 15 to 67 hops
([real-machines.md](real-machines.md)).

All runs are of the standard harbor at 1920 x 1080, on the virtual machines of that entry, and each figure is
from one run. Their speeds vary, so read a difference of a tenth as none.

## Pacing (316526c)

A link sends when both its ends can afford it. A busy worker allows 400 messages a second each way, shared
among the links in use, and an idle one 4,000. Every batch says what its sender can afford. Rays, results and
page calls share the batch. Blobs, tile states and loans do not: one worker that we counted sent some 50 of
those and of heartbeats a second.

`market` at 8 samples, on 64 one-core workers (f20c033, with the rates set by hand):

| Links | Busy, idle rate | First frame | Second | Its messages | Its time in the kernel, the tunnel and the host | Idle |
|---|---|---|---|---|---|---|
| mesh, deaf to the receiver | 1,000, 8,000 | over 45 s | over 45 s | | 71% | 10% |
| mesh | 400, 4,000 | 25.9 s | 16.9 s | 1.34 M | 37% | 25% |
| grid | 400, 4,000 | 23.7 s | 17.5 s | 1.22 M | 33% | 28% |
| grid | 200, 1,500 | 24.0 s | 15.7 s | 0.58 M | 23% | 34% |

The first row imitates the old rule; it is not the old code. The others put a message at about 215 µs for its
two ends. Halving the rates turned that time into idleness and left the wall time much the same, because a
few busy workers set the pace. We kept the higher rates, since messages are cheaper on most networks.

## Mesh against grid

On the grid a worker has links along its row and its column, and reaches the rest through a corner. For the
same number of messages, each of 14 links sends far more often than each of 63, so two legs take less time than
one. The price is that bytes travel twice. A parcel of 16 KB or more would cost more to carry again than a
message does, so it goes straight, to 32 peers at most. That picks the busiest peers with no bookkeeping.

`waterfront` at 32 samples on 64 workers, as wall time and first preview:

| Commit | Links | First frame | Second frame |
|---|---|---|---|
| f20c033 | mesh | 23.0 s, 5.5 s | 15.0 s, 2.9 s |
| f20c033 | grid | 21.4 s, 5.2 s | 14.0 s, 2.0 s |
| 47415fc | mesh, at rates of 250 and 1,500 | 26.5 s, 6.9 s | 16.4 s, 4.5 s |
| 47415fc | grid, at 200 and 1,500 | 21.6 s, 4.8 s | 13.5 s, 2.2 s |

On `market` the two were level: at 47415fc the mesh took 24.9 and 13.1 s, and the grid 26.1 and 13.7 s.

At the thousand size (96 MB each, 100 to a machine of 8 cores, 16 samples; d4cdc05):

| Links | Shot | Wall | Hops a message | A worker's open files afterwards: median, most | Its peak | A machine's TCP memory | Leader |
|---|---|---|---|---|---|---|---|
| grid | `aerial`, first | 33.6 s | 11 | | 64 MB | 10 MB | 0.34 cores |
| grid | `aerial`, again | 21.2 s | 11 | | 66 MB | 10 MB | 0.31 |
| grid | `market`, first | 66.7 s | 11 | 199, 394 | 73 MB | 16 MB | 0.35 |
| mesh | `aerial`, first | 8% done after 60 s | 6 | 761, 2,012 | 90 MB | 106 MB | 0.50 |

The grid's three images equal the reference's in every bit, and no path was retried or shed. The caps were
watched, not enforced, so the peaks leave out the page cache.

**Kept: both, by size.** The grid is used above 32 workers (74ff850). It is level or better at 64, and the only
one that works at 1,000. Below 64 it was not measured; the mesh stays there because its waits are already
under 80 ms. `ferry worker --most-in-a-mesh N` moves the switch. A relay needs no new recovery: its death
abandons every attempt, like any worker's, and a cut link is found by the same pings. Half the simulator's
seeds relay.

## What broke at a thousand (6cd7b44; mended in f20c033)

**Wrong guess: an idle worker's messages are free.** Not when it shares a core with a dozen others. The grid
sent 300,000 messages a second of 2.5 hops each, links stalled for 4 s, and a worker was benched nearly every second.
Each time, every home began again, and `aerial` was 9% done after 70 s.

- Batches now time the round trip, and leave at least four round trips apart, up to 500 ms.
- The timeouts of attempts, pings and pages grow with the farm, to five times theirs at 200 workers. So a cut
  link or a lost message takes that much longer to notice there. A death does not.
- Windows started at four paths. They now start as on 64 workers.
- Each change sent the whole list of live workers to every worker. Plans now carry the changes.

These went in together, so we cannot say what each was worth.

**A thousand workers asked one for the 7.5 MB index,** timed out in its queue, and asked again. The scene was held
only after a restart and some four minutes. A source now turns a crowd away at once, and those who ask again are
sent to those who have it. Making the harbor and all its copies takes 51 s.

**Sockets.** Buffers are sized so that 128 links each way fit in an eighth of the memory that is left after the
program, and links beyond 100 are closed when unused. That bounds the links that carry rays. It is not a hard cap on
all of them: incoming links are not limited, and one worker had 394 files open.

## Left

At the thousand size a message still carries only 11 hops, and sockets take 35 to 40% of the workers' CPU time. The
first preview came after 19 to 43 s, most of the frame. Twelve workers to a core is not a studio's proportion,
and 400 machines of their own are untried.

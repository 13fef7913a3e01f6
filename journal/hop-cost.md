# What a hop costs

**Topic:** Rays between workers. **Question:** Why does a hop cost so much? **Answer:** The cost was in waking threads, so turns and messages became large. **Key number:** 280 hops a message, up from 22

**Decision.** Turns and messages are large, because most of a hop's cost was in waking threads.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** slack and the windows that busy workers cut have been replaced by send windows and returned rays
([flow-control.md](flow-control.md)), and by one flush policy ([transport.md](transport.md)).

**Problem.** At the [baseline](baseline.md) the farm spent 3 to 6 µs more than the reference for each hop,
and nobody knew on what.

Unless it says otherwise, a figure here is one run on a harbor of 1.2 GB, with 16 workers of 192 MB and
`--replicas off`. The machine was shared, and the reference's own time for one frame varied by up to 70%
between runs. So trust counts and shares of a profile, and ratios of time only roughly. Every image
equalled the reference's.

## The profile (6e1ef7b, market)

| | Share of the workers' CPU time |
|---|---|
| The operating system, mostly waking threads | 34% |
| The C and C++ libraries: allocation, locks, maps | 7% |
| The itinerary | 13%; twice the reference's time |

So the cost was not in the ray, but in what surrounded it. A message held 22 hops. Each woke the loop, which
woke a compute thread for a turn of a few rays with cold caches, and each attempt in that turn had its own
buffers and map nodes.

## What was done

| | Commit | Market | Aerial |
|---|---|---|---|
| Bytes a hop, with headers | before | 56.5 | 52.3 |
| | 441b682 | 44.4 | 23.4 |
| Hops a message | before | 22 | 30 |
| | 441b682, with paced links | 52 | 77 |
| | with slack (7c7c0af), at the end | 280 | 300 |

**Turns of many attempts** (441b682). The inbox sorts by job and age only, a turn's rays go in waves whoever
they belong to, and `TraceOutbox` sorts the outcome into runs without allocating for any. The price is that a
region which cannot be read loses every attempt in the turn, and not only those that needed it. A camera ray
travels as its pixel and sample. A hit keeps its triangle's place, so it is never looked for twice.

**Wrong guess: that this would be most of it.** Market still cost 2.7 times the reference, and the operating
system still took 22 to 31%. With one hot worker nearly all the others are idle, and an idle worker sent at
once. That gained nothing, since the rays then waited in the hot worker's queue.

**Slack** (7c7c0af) was the largest gain: from 2.7 times to 1.6, in the same wall time. A home that hears of a
long queue lets its worker hold runs for up to 250 ms, and its window opens to cover that. An idle worker then
sends 60 messages a second, against 900 in haste. A first pass gets only an eighth of that, since an artist waits
for it; previews varied too much here (1.8 to 6.7 s on aerial) to show the effect. Calls for pages are never held: a worker that waits for them would look
busy, and so be made to wait longer.

**Windows collapsed.** Paths that stay at home make a round last milliseconds, so one long queue cut a window
at every notice, from 9,000 paths to as few as 4. Cuts are now 300 ms apart, and stop at a floor.

**Reading the map twice.** A camera ray was made and routed at its home, and again where it started. Now the
home routes a pixel's first sample, and sends the rest unmade (a0c5f50). On waterfront the time in the map,
over that in the regions' nodes, went from 1.56 times the reference's to 1.25. Other rays replay their
itinerary to find their place. The sender now looks one site further and says how far that is (75ee6ff):

| Nodes of the map opened, a ray | Market | Waterfront |
|---|---|---|
| The reference | 16.8 | 17.8 |
| Replay first | 26.1 | 23.6 |
| Search the cursor's site first, so that a blocked shadow ray needs no replay | 25.0 | 23.2 |
| **And say how far the next site is** | 21.5 | 21.5 |

About 40% of forwarded rays still replay. This was too small to see in the time on this machine.

## Where it stands (75ee6ff)

| Two frames each, 480 x 270 | Market | Aerial | Waterfront |
|---|---|---|---|
| CPU a path over the reference's | 1.55, 1.28 | 1.41, 1.40 | 1.83, 1.74 |
| The extra for each hop, µs | 1.4, 0.8 | 1.7, 1.6 | 2.3, 2.2 |

**Waterfront misses 1.5 here.** In its profile the operating system has 14% and the C library 3%; the map takes
1.6 times the reference's time, and even the search of regions, which is the same work, 1.3 times. That is
probably the caches: 16 processes each have their own map and sky, and wake for short turns.

With no hops at all, one worker took 1.10 times the reference's CPU time at 7c7c0af. The operating system had
3.7% of it, and counting the hottest regions 1.7%.

## Tried and left

- Turns of 4,096 paths in place of 1,024 saved 1.2 and 1.8% on one worker, with both programs sharing a core.
  Every ray from a peer would wait up to four times as long, so it was not committed.
- A ray's cost is still quadratic in its hops when it replays, which shows where many instances of a cut
  prototype overlap. Carrying a list of sites would mend that, for more bytes on every hop. It was mended
  [another way](long-itineraries.md).
- Not built: visiting all local sites before leaving, and merging results across turns. Sorting by region
  [came later](rays-by-region.md). Results are 6% of market's bytes.

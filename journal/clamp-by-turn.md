# Where a sample is clamped, and what room a served region keeps

**Topic:** Rays between workers. **Question:** Why did a clamp leave workers idle? **Answer:** Open pieces kept every sample. A sample is clamped where it is traced, unless it is split. **Key number:** A simulated cold frame idles 9%, down from 26%

**Decision.** A sample whose rays all end in one turn is clamped by the thread that traces it. Only a sample that is split over turns goes home by
itself, and it takes room there only until its pixel is final. A served region that no ray visits leaves its room to the replicas.
**Date:** 2027-01-08. **Status:** in use. It has [run on 400 workers](wide-runs.md).

## The clamp

**The problem.** [A clamp must bound a whole sample](bugs/clamp-does-not-bound-a-sample.md), so every open piece kept 48 bytes for each of its paths. A home
could then open about 20 pieces in place of 128, and 7 on a small worker. A piece stays open until its slowest ray is back, so the home ran out of work.
On 400 real workers, 215 cores were busy where 340 had been. The clamp's own code is under 1% of the CPU time: it was a stall, not work. The load
simulator missed it, because its shots had no clamp.

| Option | Figures | Verdict |
|---|---|---|
| Give the dense sums eight times the room | 400 simulated workers, warm: 15.4 s to 13.2 s. Workers of 512 MB: no gain | It leaves small workers stalled |
| Allocate a pixel's sums when its paths start | Not built | Every sample would still travel alone, at 21 bytes |
| Clamp each ray's light alone | Not built | That was the bug |
| **Clamp in the turn, and keep split samples sparsely** | Below | Chosen. Every bit stays |

The load simulator with a clamp in its shots, before and after this change alone. The runs are deterministic. They were made before the simulator had packets.

| Run | Seconds | Idle share |
|---|---|---|
| `waterfront`, cold | 15.25 to 12.79 | 25.6% to 8.9% |
| `waterfront`, warm | 12.46 to 11.15 | 16.0% to 5.8% |
| Workers of 96 MB | 26.6 to 17.5, with 70% fewer messages | |
| `market` | 13.5 to **15.5** | |

**`market` got slower, and the new code is not why.** With no clamp at all, the old code takes 14.1 to 16.1 s for it, against 13.2 to 13.7 s with one. So the
stall had been helping: where a few regions are hot, fewer open pieces mean shorter queues at their holders. The window is too wide for such a view, and
that is still to be mended. On a real farm of 192 MB workers, a prototype of this change left `market` where it was: 9.6 to 13.2 s against 9.8 to 11.9.

On a real farm of 16 workers, with the other changes of those commits, `waterfront` with new lights went from 7.3–8.6 s to 5.7–5.8 s at 192 MB, with 63% fewer messages,
and from 5.1–5.5 s to 4.5–4.7 s at 1 GB. [speed-by-turns.md](speed-by-turns.md) has every run.

**The bound.** The prototype limited the store only by not opening pieces, so open ones could overshoot. Now the split samples count against the memory for
rays, and a job that has used its share of `MemoryBudget::split_samples` starts no more paths until some are back. 150 seeds of the fault simulator passed.

## Served regions that no ray visits

A worker kept room for every region that it serves, though `market` visits a seventh of them. On a real farm of 192 MB workers, giving that room to replicas
took the prototype's `market` from 9.8–11.9 s to 4.1–5.8 s, and from about 3 hops a path to 1.3. The other three views did not change.
That was on 12 workers. **On 16, the finished code gains less:** a second frame of `market` went from 12.4–13.4 s to 9.1–9.4 s, and from 2.0 hops a path to 1.5. That includes
the clamp's change and the adaptive window; this change was not timed alone.

It matters only where the served regions fill the memory, so not at the wide or studio sizes. No figure of the load simulator moved. The cost is that such a
region is read from the disk again when a later view visits it.

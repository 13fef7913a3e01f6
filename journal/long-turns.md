# What the farm adds to a path

**Topic:** Rays between workers. **Question:** What does the farm add to a path? **Answer:** Long turns in mid-frame, and fewer copies. **Key number:** The loop took 13 to 17% of the CPU time

**Decision.** In mid-frame a worker with the memory takes turns of 25 ms, in place of 1,024 paths. A thief claims its former pieces pass by pass.
**Date:** 2027-01-08. **Status:** in use. These figures are from one busy machine.

**The problem.** On 40 local workers with TLS, in a warm `waterfront` with 0.06 hops a path, the loop took 13% of the CPU time and the disk threads 2%. In a relight they took 17 and 4.5%. Of the loop's time, messages were
about half, and the ends of turns 18%. Each turn also finds and opens its regions again, which was 3.5% of all cycles.

| Smaller changes | Share of the CPU time that it had |
|---|---|
| The codec copied each ray into a record before it read, wrote or hashed it | 2% of a relight |
| Paths were copied again to be shaded, and casts were built and then copied | 2.5% |
| Every heartbeat sorted all visited regions for the hottest. Now a turn counts only those with a 512th of its visits | 0.7% |
| The clamp sorted its lights by sample. Now it hashes them | 0.4% |

With `--replicas off`, on 4 workers, a hop in the hall costs 1.6 to 1.9 µs, against 1.7 to 2.3 at 102263c7. The aim was 1.

## The tail of a relight

The load simulator's model now charges a path 30 to 60% of its time on the worker that traced it before. `--workers 48 --width 1280 --height 720 --no-textures waterfront relit relit`, with two seeds:

| | First relight, s | Its steps reused, % |
|---|---|---|
| Before | 7.42, 7.32 | 84.8, 83.6 |
| Steal nothing unknown until one's own tiles are done | 7.25, 7.32 | 85.9, 86.0 |
| Steal nothing at the end while rays are deferred | 7.38, 7.26 | 84.4, 84.9 |
| The same while 12,000 paths are out | 7.23, 7.33 | 85.3, 84.6 |
| An idle worker spaces its batches by one round trip, not four | 7.21, 7.23 | 84.0, 83.6 |
| That, and claims made pass by pass | 7.11, 6.89 | 85.6, 85.5 |

Only the claims were kept. The others are within the seeds' spread, or would weaken a guard against congestion. The last second is nearly idle in all of them: rays that are left wait for one hot server,
for send windows that had collapsed, and 35 to 60 ms at each leg.

## Wrong guesses

- That a home which has run out of memory should hurry its messages. In the hall on 8 workers of 96 MB it sent a fifth more, and still waited for 12% of the time.

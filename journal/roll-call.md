# Telling lost rays from late ones

**Topic:** Rays between workers. **Question:** When does a home start an attempt again? **Answer:** When it has asked every worker, and none has its rays. **Key number:** On busy disks a frame that is not stopped casts at most 1.2 times its rays, down from 2.9 to 3.7

**Date:** 2027-01-10. **Status:** in use.

## The problem

Four rules each took silence for loss, and traced slow work again: a home's two timeouts, a keeper's speculation, the relief of stragglers, and the blame for a stall. Each had learnt patience of its own to limit the harm.
To remove one only moved the waste to the others ([the bug](bugs/busy-disks-repeat-work.md)).

## The options

- *Whoever holds an attempt's rays says so every 400 ms.* A prototype cut the rays to 1.06 to 1.22 times the frame's. But where machines are starved that news is late too, so the home would still have to learn how long to wait.
- *Let the old attempt race the new one.* Not built. It never loses progress, but does the work twice and needs the sums twice.
- **The home asks.** A roll call travels with the rays, so it is as slow as they are, and needs no estimate of that. It costs nothing while attempts keep hearing news. After a death it costs a call and an answer between every two workers,
  a few times over, which is the order of the reports of the loss. The calls are not urgent, so they add no messages.

A keeper likewise asks a thief which pieces it still has, and races only the pieces of a relieved worker. A piece that is slow on a sound worker is waiting for other workers' rays or pages, and would wait as long anywhere.

That deleted `LeastPatience`, the list of abandoned attempts, the rule for a home's own pause, both estimates of a piece's time, the slower ageing of later jobs' pieces, and seven constants.

## What else the busy disks needed

| In `BusyDisks`, with calls of 3 to 6 s | Result |
|---|---|
| Roll calls, and no speculation | Fails. 16 reliefs among 20 workers, since a thread that waits for a region gets no CPU time. Their pieces were raced: 52,224 paths of 48,128 |
| And nobody is judged slow while most disks are | Fails. Every ray had been cast once after 60 s, and the keepers were then blamed while they saved their tiles |
| And blame waits for 20 calls to the median disk | Two timings of four pass. In the others one turn read regions for over two minutes |
| For 100 calls | All eight pass |

That all eight passed was partly luck. Where the kills take both copies of a region, the job is stopped and drops its rays, so [the bug](bugs/busy-disks-repeat-work.md) was open again until [stopped jobs were held](holding-a-stopped-job.md).

## What a lost machine costs

One run each. The machine is the one that serves most rays, and is lost half-way. The old code was not run in the simulator beside this.

| Seconds | No fault | Power cut | Frozen |
|---|---|---|---|
| Simulated `waterfront`, 48 workers that lose 8, which by itself costs about 1.3 s | 12.52 | 15.16, with 8% traced again | 16.06, with 14% |
| The same on 1,000 workers of 512 MB, in a small cold frame | 3.57 | 4.70, with 5% | |
| The hall on six real workers that lose one, without replicas, on a busy machine | 7.4 | 9.8, killed | 10.5, with 20% retried |
| That with the old code | 9.1 | 8.7, killed | 10.1, with 7% |

On 400 real workers at `wide`, a frame whose hottest machine was frozen took 21.4 s and retried 1.4% of its paths. Three warm frames of the same kind took 19.8 to 20.8 s.

The hall's seconds are mostly noise, and every image of it was exact. The 48 workers were never idle after the loss, so what it costs is the work that passes through the machine before the leader takes it out: 1.4 s, or 3 s if it is frozen.
On 1,000 workers the loss raised the frame's messages from 0.9 to 3.5 million, reports and roll calls together. Those workers were mostly idle, and an idle worker sends at once. Both grow with the square of the farm.
To tell homes of a death only through the plan, and to let each row answer as one, would be next.

## What this does not mend

**Credit by sample was not built.** It would not mend [constant churn](bugs/churn-outruns-repairs.md). There a piece takes 10 to 25 s with no fault, because its longest path makes dozens of hops, and its home lives for 24 s.
With roll calls few paths are retried, 95,000 in 120 s for a frame of 48,000, and yet 5.5 times the frame's rays are cast: the rest dies with its home or its keeper. Finished pixels would have to outlive both.
Counting by sample would also stop results from being merged by pixel, which every frame would pay for.

Roll calls are a step toward [walks that outlast the time between stops](bugs/stops-outrun-long-paths.md). While no other job is traced, workers could keep a stopped job's rays and attempts, and a roll call would find whatever was dropped. That was [built later](holding-a-stopped-job.md).
[Tiny workers](bugs/tiny-workers-outlast-the-simulator.md) and [shares beside a flood](bugs/resting-job-loses-its-share.md) have other causes, and their tests fail as before.

# The leader's work follows what has changed, not what the farm holds

**Topic:** The control plane and faults. **Question:** How does the leader keep up with a large farm? **Answer:** It closes finished jobs, sends only changes, and limits the work of each tick. **Key number:** After a death its longest callback is 6 ms, down from 83 s

**Decision.** A finished job is closed: the leader keeps its record and its keepers' packed reports, and repairs images from a
queue. Scenes are surveyed by their changes. Plans carry changes. Every review has a limit for each tick.
**Date:** 2027-01-05. **Status:** in use.

## The problem

At 1b1c61a the leader reviewed every job and every region whenever anything changed, and sent every worker whole plans.

- With 400 workers, one death took a tick of 0.9 s with 180 finished 4K jobs, and 5 to 7 s with 1,000, with 669 MB of plans and
  1.6 GB of memory. A standby took over after 3 s, and its own first tick was as long. Thirty artists make 180 jobs an hour.
- The news of the death was sent after that work, while the running frame's rays still went to the dead worker.
- While 400 real workers generated a harbor of 2 G triangles, the leader used a whole core and was deposed twice with no fault.
- A new leader read 16 KB of counts from etcd for each finished 4K job.

A profile of the generation showed three causes. Each scene report made the next tick mend and survey all 33,000 regions, through a
map of workers. Each plan searched all the regions for its worker's. Each tick went over all the parts of the harbor.

## Finished images: the options

These were weighed by arithmetic, and only the last was built.

| Option | For | Against |
|---|---|---|
| Repack a finished image into a few blobs | No tiles to track | Every image is copied once more, just when its artist fetches it. Reads, refinement and the retracing of lost tiles each need a second form. Nothing repaired a blob outside a scene. |
| Record the keepers in etcd | A new leader needs no reports | 12 MB to read for 2,000 jobs, rewritten at each repair, and wrong after an old or damaged disk. |
| Keep only the record, and ask the workers when needed | No memory | Each death costs a call to every worker for every job: 2 million at full size. Every read waits for the slowest worker. |
| **Keep the reports, packed; build a ledger from them when needed** | One repair mechanism for all jobs, exact drains, reads at once | About 100 KB a 4K job. A new leader hears 200 MB, though paced. |

Workers' accounts of a job were the largest part: 700 bytes for each worker and job is 1.4 GB at full size. Only the newest 65,536
are kept, so `ferry explain` of an old job has lost its detail.

## The measurement

`bench/leader_bench.cpp` has 1,000 workers, 400,000 blobs, 2,000 finished 4K jobs and 16 running frames. The old code is 18e6436, with
the benchmark ported to it at d5fcc3b. These are CPU times of one run each, on a machine that was heavily shared.

| Phase | Longest callback, old | New | Share of a core, old | New | MB sent, old | New |
|---|---|---|---|---|---|---|
| Generating the harbor | 2,569 ms | 26 ms | 2.43 | 0.25 | 45 | 45 |
| A start | 112,643 ms | 21 ms | 8.97 | 0.15 | 794 | 36 |
| An idle farm | 79 ms | 6 ms | 0.11 | 0.03 | 0 | 0 |
| Running frames | 364 ms | 24 ms | 1.55 | 0.15 | 364 | 27 |
| A death | 82,812 ms | 6 ms | 14.48 | 0.19 | 961 | 25 |
| A join | - | 25 ms | - | 0.32 | - | 31 |
| An election | - | 47 ms | - | 0.54 | - | 113 |
| The rest of the repairs | - | 24 ms | - | 0.58 | - | 282 |

The new code is 055354e, and its leader's heap was 393 MB. The old run was stopped after 25 minutes, when its process had 6 GB.

Two later runs, with the machine's load at two to five times its cores, **missed the limit of 50 ms**: 78 ms at 59a9652, and 58 ms at
eb99dfa, both in the election. Between them a new leader came to load its jobs over several callbacks.

The scripted workers share the leader's caches and allocator, which makes it slower than it is alone. There are no sockets, which
makes it faster. The old leader would have been deposed in each long callback; simulated time stands still for it.

On 400 real workers (e3fb972) the harbor was generated in 38 s with no election.

`tests/simulator/leader_work_test.cpp` bounds the same things by counting. All seven of its tests fail at d5fcc3b. With 40 workers and 600
finished jobs, a death there sends 21 MB from one callback, against a limit of 92 KB.

## What went wrong on the way

- **Closing a job stopped the repair of its shot.** Every worker used to fetch the shot of every job in its plan. The first 170 seeds
  of the simulator missed that; three of the next 80 found it. Shots now have their own repair (`blobs/shot_store.h`).
- **A limit on a tick made a new leader take tiles away.** A frame whose turn had not yet come was sent with no tiles. Such a plan now
  says that the worker's tiles stay as they are. This was seen by reading, and the test has more frames than one tick goes over.
- **One callback for a whole tick** was still 119 ms at full size, with every part inside its own limit. So a tick is three callbacks,
  and plans leave 32 at a time.
- **The audit was first meant to be a queue of all jobs,** refilled at each change. A cursor and a revision in each job do the same
  with no queue.

## 4,000 workers

`leader_bench 4000 100 16` ran on a quiet machine beside nine other simulations, once for each build. "Before" is 386401b2.

| Share of a core; longest callback in ms | Before | After | After, with 2,000 workers |
|---|---|---|---|
| Generating the harbor | 0.45; 48 | 0.39; 49 | 0.43; 46 |
| A start | 0.91; 147 | 0.33; 43 | 0.19; 45 |
| An idle farm | 0.17; 24 | 0.14; 28 | 0.09; 14 |
| Running frames | 1.07; 42 | 0.72; 73 | 0.39; 33 |
| A death | 1.17; 78 | 0.69; 70 | 0.42; 19 |
| A join | 1.29; 90 | 0.60; 50 | 0.43; 25 |
| An election | 1.44; 135 | 0.63; 65 | 0.51; 42 |

The changes were measured only together.

- The list of live workers is encoded once, where each plan used to build it.
- Beyond 1,000 workers the ticks, a running job's accounts and the pages of finished jobs' reports are spaced in proportion. The leader then heard 40 MB in place of 139 while frames ran.
- A traced job's review counts its workers towards the tick's budget. With 4,000 workers a tick reviews one frame, so beside 16 frames a new job may wait a second for its tiles.

**The aim of half a core was missed** while 16 frames run, and so was the limit of 50 ms. No one cost stands out any more. The largest is the allocator, for the 64,000 pairs of a worker and a frame that each have reports and plans.
A worker is sent a plan whenever its suggested victims change, which is at nearly every review, so that is the next thing to cut.

With 1,000 workers and 2,000 finished jobs nothing changed: 0.25 to 0.57 of a core, and 0.78 in an election, on either build. With 4,000 workers the default `library-memory` has no room for those jobs, and the bench stops when its frames are refused.

## A deep queue

Each tick walked every open job over a dozen times, and so did each submit. Each plan asked every job for its news.

- With over 400 open jobs, only the traced ones are reviewed in each tick. The walk comes once in 50 µs for each job.
- The walk for expiry also sums the jobs by artist and kind. A job that fits beside those sums and the later arrivals is admitted at once. Any other is judged job by job, so a refusal is still exact, and still walks.
- Plans go by a list of each job's last revision.

Real processes took 3,000 tiny jobs with no worker up, and then three workers started (the script `backlog_waits_for_its_shots`). The two builds ran side by side on a busy machine.

| | 386401b2 | After |
|---|---|---|
| The coordinators' CPU time for a submit, among the first 500; among the last | 6.5; 50 ms | 5.5; 9.8 ms |
| Their share of a core with no request | 0.29 | 0.17 |
| Jobs done after about 30 s | 258 | 386 |

What still grows in the first row is the periodic walk, which that figure includes. Other runs had 404 and 234 jobs done before. One had only 70 after, while the simulated tests also filled the machine.

Three more scripts hold at 386401b2: `large_frames_stall_their_keepers` at 0.88 of the small frame's rate ([large-films](large-films.md)), `refinement_takes_the_whole_farm`
(`coordinator.JobBoard.ADraftAndItsRefinementLeaveAQuarterOfTheRoomToOthers`), and `sequence_shuts_out_other_artists` ([sequences](sequences.md)).

## Left

- A plan that changes the list of jobs has the numbers of all the open ones, and `ferry status` lists every job.
- With real sockets the leader's cost follows its messages. With 300 idle workers on one machine its loop took 0.11 of a core, over half
  of it in the kernel, and 0.16 during a 4K frame. On real machines its process still takes 0.36 of a core for a frame of 400 workers.
  Heartbeats spaced more widely should lower that. They were not tried, since they also carry the advice on whom to steal work from.
- A new leader evens out a scene whose shares are very uneven, as after a join, even in mid-frame.
- A worker reports all its states of a running job whenever one changes, with its profile. Parsing those is a quarter of the leader's time.
- The second copies of 2,000 images take about a minute to come back.
- A frame of 131,072 tiles, the most allowed, is reviewed whole. That should take 30 to 40 ms, and was not measured.

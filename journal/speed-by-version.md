# Speed, version by version

**Topic:** Measurements. **Question:** How fast was each build on real machines? **Answer:** It gained until the correctness fixes, which lost it all again. **Key number:** 24.7 s, then 12, then about 30

**Finding.** On 400 workers a frame with new lights went from 24.7 s to between 11 and 16 s, and the correctness fixes then took it to about 30 s.
**Date:** 2027-01-08. **Status:** a record. [docs/performance.md](../docs/performance.md) has the figures that stand.

The figure that matters is the time from `ferry submit` until the image is on the client's disk, in the slowest run, also when a machine dies.
This entry has the runs on real machines, with their caveats and the bad results. [bench/README.md](../bench/README.md) says how to repeat them, and
[the other entries](README.md) have the measurements behind each design decision.

All the machines were AMD EPYC virtual machines. Their network runs through tunnels that use the machines' own cores, so a message costs more than it would in a
studio. Every farm of several machines had its secrets and TLS. Unless a section says that workers were in cgroups, memory caps were watched and not enforced, so the page cache was free. **Machines differed from one day or hour to the next
by as much as a quarter,** and the tables say where.

**Only the first two sections were measured after [the correctness fixes](bugs/README.md).** Every other figure is from before them.

## The builds behind the manual's figures

The frames on 400 workers are of bd6c4a84 (two turns) and 2cc36bb0 (the third, the faults and the production shots). [wide-runs](wide-runs.md) has them beside those of 50a9a74, with their aims.
One process and the tight workers are of 63457013, [the studio's size](the-studios-size.md) of f43454ea, and the comparison of Intel and AMD of 289be607.
The aims were 0.5 of Cycles 4.5's time for equal noise, which fur and motion blur missed; 1.4 times Cycles 3.4's paths a second, missed; at most 1.4 times one process's time on tight workers, missed; and 50 s to push 100 GB, missed.

The gains of most switches that are off by default were never measured, since they add a function and no speed. The figures for `clamp` in `shot.h` are of an earlier clamp.

## 289be607 on 400 workers

The questions were whether the fixes, which had run on one machine only, work on a real network, what they cost there, whether Intel and AMD agree, and what
happens when two machines vanish at once. The same 50 machines ran 289be607, then 50a9a74, then 289be607 again.
[docs/performance.md](../docs/performance.md#400-workers) has the method and the times.

| A warm `waterfront` | 289be607 | 50a9a74 | 289be607 again |
|---|---|---|---|
| Seconds | 32.5, 30.1, 31.1, 26.6 | 13.0, 12.0, 12.0 | 29.4, 27.4 |
| CPU seconds | 5,000 to 5,500 | 3,700 to 3,900 | 4,900 to 5,200 |
| Messages | 4.6 to 5.9 M | 1.3 to 1.4 M | 4.6 to 5.4 M |
| Time spent waiting for rays, in one frame | 54% | 8% | 50% |
| Seconds with no clamp | 30.4, 22.8 | | 28.9 |

The guess from one machine, that the clamp was the whole cost, was wrong. Of a warm frame's extra 18 s, about 9 were [the clamp](clamp-by-turn.md), 6 were
[small packets](packets-and-windows.md), and 3 were more work: two to four times the texture bytes, rays that are 23% larger, and 20% more CPU time.
With no fault, tiles started again about 1,400 times after 12 s of silence, and 52 calls for texture pages timed out. 50a9a74 logged neither.

`ferry verify` found two crops of 2 x 2 pixels exact, in 59 s, beside a repair. With four crops of the default size, on the idle farm, it had not ended after 90 s.
Two machines that were frozen at once paused the job, with 7 regions and 14 tiles named as lost.

## What the correctness fixes cost

50a9a74, from before the fixes, and 5cf468e, with all but the last few, ran by turns, three times each, on one 32-core machine that ran nothing else. Each run had a new local farm of 16 workers
of one thread and 512 MB, without TLS or cgroups, and a baked harbor of 1 GB. A frame was `waterfront` at 960 x 540 x 48. Every run is listed, in order, in seconds.

| | 50a9a74 | 5cf468e | The median's change |
|---|---|---|---|
| Pushing the harbor | 5.29, 5.90, 5.78 | 6.85, 6.95, 6.71 | **+19%** |
| A warm frame | 10.26, 9.56, 9.20 | 15.13, 16.14, 15.34 | **+60%** |
| The same, with a worker killed half-way | 10.79, 10.33, 9.73 | 16.92, 17.10, 16.36 | **+64%** |
| `ferry render`, in one process of 16 threads | 9.37, 8.59, 8.09 | 9.60, 9.65, 9.24 | **+12%** |

**A shot with a `clamp` has become much slower on a farm,** and the harbor's shots have one. Its indirect light now [goes home by sample](bugs/clamp-does-not-bound-a-sample.md).
With `clamp` at zero, the same frame at 32 samples took 8.6 s, against 8.8 s at b4660598; with the clamp, 10.9 s against 8.6 s. Those are single runs, on another machine.
Which fix slows a push was not looked into. Every warm frame and every frame with a loss equalled one process's, bit for bit.

At ab547b2, before some seventy of the fixes, `tools/check_stand_in.py --size 10GB` passed on 1,000 workers of 96 MB, on one such machine. A tenth were killed in mid-frame, the image was exact, one leader
lasted, and no cap was passed. The harbor of 20 GB did not fit that machine's disk. At an earlier commit and beside other heavy work, one of 12 GB was exact too, but etcd's syncs took up to 7.7 s,
the leader changed twice, and `status` twice exited 75.

Reflected rays have since [grown by 13 bytes](bugs/bounce-steps-through-a-crossing.md), which may cost more on a real network than it does here.
The table leaves out real networks, large farms, pushes of source files, and faults other than a killed worker. To repeat it, run
`python3 bench/four_times.py FERRY --spp 48` with each build in turn.

## 400 workers: the wide size

The `wide` size is a harbor of 500 M triangles and 100 GB, on 400 workers of one thread and 3.5 GB, eight to a machine. A frame is 3840 x 2160 x 64, with 8 bounces.
It has the studio's number of workers and its paths a core, on a quarter of its cores.

### The last run before the fixes

This is 0d69c61. Every run is listed, in seconds. The machines were the slowest so far: a warm frame took 695 CPU seconds of shading, against 628 at da028ff.

| | Runs | Aim | |
|---|---|---|---|
| `waterfront` with new lights (T) | 15.7, 14.4, 14.5 | 11 | **missed** |
| The first frame on a cold farm | 21.7 | 20 | **missed** |
| `aerial`, after other views | 19.7, 15.4 | 16 | **missed** on its first visit |
| `street`, after other views | 15.1, 13.7 | 16 | met |
| `waterfront`, after other views | 15.1, 14.4 | 16 | met |
| `market` | 65.9, 47.1 | 45 | **missed** |
| The hottest machine lost at the start, half-way, and at 95% | 16.3, 16.9, 17.5 | T + 5 | met |
| The paths traced again in those | 0.9%, 5.4%, 0% | 5% | **missed** half-way |
| The leader's machine lost | 17.6 | T + 3 | met against the worst T; **3.1 over** the median |
| The most paths traced again with no fault, in any final | under 0.01% | 0.5% | met |
| Six artists' finals at once, for each frame | 17.4 | 12 | **missed** |
| A draft of a 64th of the paths, on the idle farm | 1.4, 1.2, 1.1 | 1 | **missed** |
| Twenty drafts beside those finals: median, worst | 1.9, 2.4 | 3 | met |

- **The six finals have become slower,** by more than the machines explain: 14.0 s each at da028ff. They now yield more to drafts, which is the likely cause
  ([small-jobs-in-a-crowd.md](small-jobs-in-a-crowd.md)). Three of the six waited 39 to 69 s for their first preview.
- **Most rows have fewer than three runs,** because the machines' time ran out.
- **These frames were not checked against one process.** Forty-five runs of `ferry verify` were started at once against two coordinators of two cores, which stopped answering them in time, and none had
  ended when they were stopped after 28 s. The four frames with a fault did equal the frame without one, in every pixel.
- A machine was lost by freezing its processes, which were killed and started again after the frame.

### Earlier runs

Times are in seconds. Each is one run unless it gives a range.

| | 1b1c61a | da028ff | 738d4b8, on faster machines | Aim |
|---|---|---|---|---|
| CPU seconds of shading in one frame, as a gauge of the machines | 606 | 628 | **466** | |
| `waterfront` with new lights (T) | 21.5 to 24.7 | 14.2 to 14.8 | 9.9 to 11.2 | 11 |
| The first frame on a cold farm | 29.6 | 20.8 | 16.1 | 20 |
| `aerial`, after other views | 28.2 | 18.8 | 14.8 | 16 |
| `street`, after other views | 22.4 | 14.0 | 10.5 | 16 |
| `waterfront`, after other views | 22.7 | 14.9 | 11.1 | 16 |
| `market` | 63.5 | 64.1 | 44.7 | 45 |
| Six artists' finals at once, for each frame | 21.4 | 14.0 | 10.3 | 12 |
| A draft of a 64th of the paths, on the idle farm | 1.7 to 1.9 | 1.4 to 1.5 | 1.0 | 1 |
| Drafts beside those finals: median, worst | 7.0, 15.0 | 2.5, 5.6 | 2.1, 4.6 | 3 |
| The hottest machine lost at the start | | | 11.2 | T + 5 |
| The same half-way, and the paths traced again | 57.3, 22% | | 11.2, 4.4% | T + 5, 5% |
| The same at 95% | | | 12.6 | T + 5 |
| The leader's machine lost | 23.8 | | 10.3 | T + 3 |
| The most paths traced again with no fault | 6.7% | under 0.1% | under 0.1% | 0.5% |
| What the client adds to a frame alone on the farm | 1.0 to 4.2 | 0.1 to 0.4 | 0.1 to 0.3 | |

**Compare the first two columns to see what the code gained.** They ran on machines of the same speed. The code of the third differs little from the second's, and
most of its lead is its machines'. So on the slower machines Ferry misses most of its aims, and `market` has gained nothing: its rays still cross between
workers three times a path. On the faster ones it meets nearly all of them.

A lost machine went silent, with all eight of its workers, and came back later. Each frame with a fault equalled the same frame without one, in every pixel. At 738d4b8
`ferry verify` also checked two crops of 2 x 2 pixels in each of the 33 frames, which is a very small sample. The frames of the other two columns were not verified.

The harbor's shots have asked for a clamp and regularization since 1b1c61a. That changed the rays a path by less than 4%. In the last run `street` also had rougher cobbles.

**Fewer, larger workers are faster.** The machines of the second column also ran as 100 workers of four threads and 14 GB, which share their replicas and send a quarter as many messages.
A cold frame took 15.1 s, one with new lights 10.7 and 11.1 s, and `market` 46.9 s.

**Where the time goes.** In a warm `waterfront` frame at da028ff, 62% of the workers' time went on tracing, shading and filtering textures, 11% on moving rays, 13% on
waiting for a core that the network's tunnels had, and 7% on waiting for rays.

**A later run on the slower machines** took 19.8 s for the cold frame, 14.8 and 14.2 s with new lights, 1.1 s for a draft and 61.7 s for `market`. Giving each row of 24 workers its own
replicas took `market` to 57.9 s, but slowed every other frame, and was removed. [market.md](market.md) has the profile and what was tried.

## Two billion triangles

The same 400 workers generated a harbor of 2 G triangles and 150 GB in 38 s (e3fb972) and in 54 s (738d4b8), with no election. Since generating became a bake, the wide size's 100 GB has taken 32 and 53 s, also with none. The larger harbor's first `waterfront` frame took 21.4 s.

`leader_bench` puts a leader through a death, a join and an election, with 1,000 scripted workers, 2,000 finished 4K jobs, 400,000 blobs and 16 running frames. On three
otherwise idle machines, at 738d4b8, its longest step took 26, 32 and **57 ms**, against an aim of 50, and its heap was 388 MB.

## The studio's size

This run was at 1b1c61a, and [a later one](the-studios-size.md) at f43454ea. The harbor had 2 G triangles and 1.5 TB. There were 400 workers of four threads and 15 GB, two to a
machine, and a frame was 3840 x 2160 x 256. Each row is one run, in this order.

| | Seconds | Paths traced again |
|---|---|---|
| `waterfront`, on a cold farm | 26.0 | |
| With new lights | 16.3 | |
| With a new seed | 16.6 | |
| `aerial` | 36.0 | |
| `street` | 18.5 | |
| `market`, with a quarter of the samples | 32.0 | |
| `waterfront` again | 25.5 | 3% |
| The hottest machine destroyed at the start | 45.6 | 23% |
| Four artists' finals at once, and five drafts | 61 to 78 | up to 29% |
| Power lost on the leader's machine after 9 s | 38.7 | 121% |
| No fault, just after that | 19.3 | |
| Another machine destroyed after 8 s | 24.1 | 28% |

No image was compared with one process's, because `ferry verify` did not exist. The four frames that shared a seed were equal. The leader was deposed twice, with no
fault, while the scene was generated. These results led to the work whose effect the wide size shows.

## Tight memory: the standard size

The harbor had 20 GB, on 32 workers of 512 MB in cgroups, four to a machine, at 1920 x 1080. One version ran after the other on the same machines. Times are in seconds.

| | 1b1c61a | 3d78302 | With `--replicas 2%` | With `--replicas off` |
|---|---|---|---|---|
| `waterfront` at 16 samples, cold | 16.1 | 15.8 | 14.8 | |
| With new lights | 12.6, 11.9, 11.9 | 11.8, 11.3, 11.4 | 11.6 | 14.2 for only 4 samples |
| `market` at 4 samples, first frame | 14.5 | **17.0** | | |
| Its next two | 9.1, 8.8 | **9.2, 9.5** | | |
| Generating the harbor | 49 | **71** | | |

So `market` and generating are slower than they were. No worker was killed for memory. Three crops were verified in each of two frames of 3d78302.

## A thousand small workers

A harbor of 20 GB on 1,000 workers of 96 MB, twenty to a machine, at 1920 x 1080 x 16 (da028ff, one run, no faults, not verified). The first frame took 9.8 s and the second 5.0 s.
The largest worker reached 88 MB.

That was repeated at f5adb48, with TLS 1.3 between the nodes and each worker in a cgroup of 96 MB, but with forty workers to a machine. The first frame took 21.3 s, and traced 8.8% of its paths twice.
The next two took 9.8 and 9.1 s, and traced none twice. No worker was killed. The largest resident size was 103 MB, which includes the program's file that a machine's workers share, and the most
open files 654. Two crops of one frame were verified.

## Thirty artists

Each phase of `bench/artists.py` ran once for each version, on a machine of eight cores with seven workers of 192 MB, a harbor of 500 MB and frames of 640 x 360. Every image was exact.

| Load | Figure | Limit | 3dea5cd | 3d78302 |
|---|---|---|---|---|
| 70% | First preview, p95 | 5 s | 1.5 | 1.2 |
| | Drafts over their limit, p95 | 1 | 0.73 | 1.00 |
| 70%, with a worker lost | First preview, p95 | 5 s | 1.6 | 1.6 |
| | Drafts over their limit, p95 | 1 | 0.97 | **1.21** |
| | The slowest draft | | 17.8 s | 20.4 s |
| 150% | The farm's busy time, over the jobs' times alone | 1.1 | **1.18** | 0.83 |
| 150%, with a worker lost | The same | 1.1 | 1.04 | 1.06 |
| | The fullest worker, in each half | growth of 10% | **168, 184 MB** | 171, 174 MB |

## Live lighting

From an edit to a whole coarse picture, the p95 was 0.17 to 0.19 s on a local farm, drawn in Chromium. On 64 real workers beside another artist's final it was 0.59 and 0.64 s for `waterfront`, and
**0.78 and 0.98 s** for `street`, against an aim of 0.7. The first run of each was at a456d92. The second was at 3d78302, on machines on which the final ran a quarter slower. See [live-lighting.md](live-lighting.md).

## Pushing source files

Sixteen readers pushed 100 GB onto 28 machines in 125 s, which is 804 MB/s, against an aim of 2,000. The workers' second copy took 79 s of that. One reader reached 166 MB/s, and `ferry bake` 246
on 6.7 GB (ce376fb, one run each, on eight-core machines, from files that are nine tenths textures). After an edit to its largest mesh the 100 GB took 12 s,
and to its largest texture 22 s. More readers do not shorten the second copy. The projection for 1.5 TB on 200 machines is 14 minutes. See [many-readers.md](many-readers.md).

## Instanced scenes

A forest of 20 M instances and 20 GB of prototypes, the largest of them 3.2 GB, on 64 workers of 1 GB, at 1920 x 1080 x 16 (a1db70d, one run each).

| View | First frame | Second | Hops a path |
|---|---|---|---|
| Wide | 57 s | 42 s | 11.0 |
| Narrow | 44 s | 35 s | 5.3 |
| Wide, with 8 of the workers killed after 15 s | 109 s | | 20.6 |

No worker passed 700 MB. Four verified crops were exact, and the frame with the loss equalled the one without. [instances.md](instances.md) compares a
tenth of this scene with one process.

## One machine

[speed.md](speed.md) compares a farm of 32 small workers with one process, at c7036df: a warm frame took 1.2 to 1.3 times as long. That has not been measured
again.

**`market` at the standard size is slower on one machine too.** A second frame of 8 samples took 21.8 and 22.3 s at 9fc0b63, against 19.0 to 19.8 s at 1b1c61a, on a machine whose host was busy. The
cause is not known ([market.md](market.md)).

These were measured at e288e14, three times each, with all 32 cores of a quiet machine busy.

- **Against 1b1c61a,** one process is 1.5 to 2.2 times as fast on the kitchen and five awkward scenes, by the medians. The worst pair of an awkward scene was 1.43, and of the
  kitchen 1.37 ([merged-tree.md](merged-tree.md)).
- **Against Cycles,** Ferry traces 1.29 to 1.31 times as many paths a second in the kitchen as version 3.4, which **misses the aim of 1.4,** and 2.1 to 2.2 times as many as
  version 4.5. It has less noise than either ([beside-cycles.md](beside-cycles.md)).
- **Threads a worker.** A small warm frame took 4.3 to 4.7 s on 32 workers of one thread, 3.9 to 4.3 s with four threads each, 3.7 to 4.1 s with eight, and 3.1 to 3.3 s on one
  worker of 32.

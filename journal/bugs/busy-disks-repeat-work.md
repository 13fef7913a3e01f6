# When every disk is busy, a frame crawls, and much of it is traced twice

**Status:** fixed. **Kind:** slowness. **Reproductions:** `scale/thousand-workers-no-leader`, and the test below.

**How it showed.** 1,000 workers shared one disk and 32 cores with 96 neighbours that wrote and synced. Five minutes after a tenth were killed, the frame was at 37%, though
[few workers were taken for hung any more](resting-disks-make-others-hang.md). They waited for a core or the disk 70% of the time. That run has not been repeated.

**Found by.** A run of that reproduction at its full size.

**Cause.** Not proven for that run, in which the machine itself was saturated. The simulator shows waste on top of the waiting, with no worker taken for hung. Each call to a disk took 1.5 to 3 s from the frame's first rays on:

| Workers | A tenth restarted | Seconds | Rays, over one process's | With prompt disks |
|---|---|---|---|---|
| 10 | No | 473 | 1.6 | |
| 10 | Yes | 344 | 1.8 | 24 s, 1.03 |
| 20 | No | 84% after 618 | 3.3 | |
| 20 | Yes | 218 | 2.5 | 16 s, 1.07 |

So the kills are not needed. Rays wait for texture pages that are read from those disks. Their homes hear nothing for 12 s and start the pieces again, and idle workers trace the overdue ones too.

**Fix.** A home [asks whether anybody has its rays](../roll-call.md) before it starts a piece again, and only a relieved worker's pieces are raced. While most disks are slow, no worker is called a straggler,
and the blame for a stall waits longer. The real run of 1,000 workers has not been repeated.

**The second cause.** The test passed with eight timings after that fix, and the bug was closed. That was luck: once other changes had been merged, the first timing failed. If the two workers that are killed
have both copies of a region, the leader stops the job until they have reported their disks again, and [a stop drops every ray in flight](stops-outrun-long-paths.md).
In this small frame nearly all paths are in flight at once. Twelve timings, with calls of 3 to 6 s:

| The job | Timings | Paths discarded, of 48,128 | Rays, over one process's |
|---|---|---|---|
| Is not stopped | 9 | At most 4,772 | 1.00 to 1.19 |
| Is stopped | 3 | 37,395 to 38,750 | 1.21, 1.33 and over 1.5 |

In the timing that fails, the job had cast 121,565 of its 198,314 rays when it was stopped, and no path was retried. So the first guess, that a home or the leader still took slowness for a fault, was wrong.
Nor are the busy disks needed: with prompt ones, two of those three timings exceed 1.5, and the third reaches 1.48. The busy disks make the stop last 11.5 s, and after 10 s the job says that the copies are gone, though they are not.

Workers now [hold a job that stops](../holding-a-stopped-job.md), and a worker that has started again keeps the rays that reach it meanwhile.

**Test.** `simulator.BusyDisks.HaveLittleTracedTwiceThoughATenthOfTheWorkersAreKilled`, with eight timings. The frame must end once the disks are prompt.
`simulator.BusyDisks.HaveLittleTracedTwiceWhileNoWorkerIsKilled` holds a frame that is not stopped to the same limit.

**Cost.** Where most disks keep calls waiting for a second, a worker that is really slow keeps its work.

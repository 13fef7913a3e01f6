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

**Test.** `simulator.BusyDisks.HaveLittleTracedTwiceThoughATenthOfTheWorkersAreKilled`, with each of eight timings. It failed before the fix.

**Cost.** Where most disks keep calls waiting for a second, a worker that is really slow keeps its work.

# Work that is under way

**Topic:** The control plane and faults. **Question:** Why do many workers on few cores repeat their work? **Answer:** Equal workers were relieved, and a tile that moves loses its work. Only the first is mended. **Key number:** -

**Decision:** A tile moves only once its keeper has finished its open units, a stopped job keeps its finished pixels, and speed is judged by the CPU time that lasts. **Date:** 2027-01-09. **Status:** in use.

## The problem

On [many workers that share cores](bugs/many-workers-repeat-their-work.md), a whole frame is in flight at once, and its pieces end together after half a minute. Whatever drops open pieces drops nearly everything.

## First attempt: the work follows the tile

The `fur` shot of a production harbor of 200 MB has 5.2 million rays. Each row is one run of 100 workers on three cores, on a machine with a load of 60 to 100.

| Design | Most workers relieved | Rays, over the frame's | Recorded |
|---|---|---|---|
| d44ac740 | 62 | 6.2 | 0% |
| A resting worker's power is discounted, and the last keeper gives its units to the next | 84 | 4.9 | 0% |
| Power is a median of seven, every former keeper is asked and keeps its units, and deals are spaced | 27 | 1.8 | 100% |

The first guess was that workers that often rest only seem fast. They do, but the logs showed a larger cause: one worker with a core to itself for a second traced two fifths of the farm's rays.

That measure of speed stays. The rest is in bcb50828, and was taken out. A simulated farm that doubled still discarded 35% of its frame, and a patience of up to 90 s before speculating probably kept a preview away for a minute.
It also took a call between keepers, lists of former keepers, and forwarded sums.

## Second attempt: the tile waits for the work

The keeper is asked to yield the tile, finishes what it has open, and says so. No work changes hands, so no message can lose any. The price is that a moving tile opens no units for a round trip to the leader, so a deal waits for the moves of the last.

Each row is one run of `tools/check_stand_in.py --workers 300 --resolution 528x296` on eight shared cores. The kill takes both copies of some regions, so the job also stops.

| Design | Harbor | A tenth killed at | Rays, over one process's |
|---|---|---|---|
| Only the measure of speed | 400 MB | 20% recorded | 5.3, and stopped at 61% |
| Tiles are yielded, and homes shelve their attempts | 400 MB | 60% of the rays | 1.84 |
| And each piece is kept for its former home | 400 MB | 60% of the rays | 1.59 |
| The same | 600 MB, `--production` | 20% recorded | 1.54 |
| And a home remembers its last piece's time | 600 MB, `--production` | 20% recorded | 1.12 |

The last change took speculation from a seventh of the paths to none. The rest of that row's gain is the moment of the kill.

**Slow workers.** One of four simulated workers was made 8 to 200 times slower in mid-frame. Thirty-two such runs took 1,074 s in all, and 1,079 s when tiles moved at once.
At first a straggler's own pieces were raced only once they were overdue. One run then took 61 s and not 43, probably since it had made everybody's pieces slow. They are now raced at once.

## Where a straggler still costs time

`WorkUnderWay.IsNotAwaitedFromAStraggler` makes one of four workers 200 times slower, so that each of its turns takes 5 to 80 s, and allows the frame 90 s. At 41faba15 it fails for 2 of the 200 values of `FERRY_SIMULATOR_TIMING` from 1 to 200.
The other runs took 26 to 82 s, and 38 s in the median. The leader usually relieves the straggler about 3 s after it slows down, but in five runs that took 25 to 50 s. The traces show three causes, which cost only time. None is mended, and the test is as it was.

| Timings | Cause | Possible remedy |
|---|---|---|
| 9, which fails, and probably 23 and 148 | The worker slowed down before it had loaded the job. `ThreadMeter` counts only turns of tracing as busy time, so `Speeds` had no measurement of the worker for 47 s, while the others' rays waited for its regions | Count loading as busy time, or relieve a worker that loads far later than the others |
| 28 and 102 | One of the worker's two threads was in a long turn, and the other was idle. `Speeds` ignores a slow worker whose load is under a half, and this load stayed at the very edge of that rule for about 40 s. A worker with more threads would be well below it | Judge a worker by its oldest open turn too |
| 78, which fails | The straggler was relieved in time, but a healthy keeper's own piece still lacked its last few paths, probably in a turn that the straggler had begun long before. Nobody races a healthy keeper for its own piece, and that home's deadline had backed off to 48 s | Treat the relief of a straggler as a loss of rays, so that the shorter deadline applies |

## What is still discarded

- A stop loses the pixels that have a path in flight, and after a loss that is up to half of what is open. The stand-in's frame has only 8,300 paths for each worker, which are all open at once.
- What thieves have traced for a keeper that dies.

## The stand-in, on a quiet machine

`tools/check_stand_in.py --size 4GB` ran by turns with each build, on 32 cores: 1,000 workers of 96 MB, under enforced caps.

| Build | The frame | Rays, over one process's |
|---|---|---|
| d44ac740 | 5%, 4% and 5% of its samples after 80 to 100 s, when it was stopped | 3.75, 2.33 and 4.18 by then |
| 668e1aaf | Exact after 50, 46 and 63 s, with 100 workers killed | 1.09, 1.00 and 1.27 |

In the second run of 668e1aaf the kill came only at 97%. One leader lasted in each, and no cap was passed.

These are single runs of 1e0a95e1 on the same machine, which had 68 GB of free disk.

| Harbor | The frame | Rays, over one process's | The check |
|---|---|---|---|
| 20 GB | Exact after 83 s, with 100 workers killed at 46% | 1.03 | **It exits 1.** No cap was passed, but the leader lost its term once, while the harbor was being generated |
| 8 GB, `--production` | Exact after 121 s, with 100 workers killed at 96% | 1.10 | It passes |
| 16 GB, `--production` | Refused: its copies need 62 GB, and 45 GB were free by then | | |

At 20 GB the workers' writes held up etcd, which shares their disk, for 11 s. The same coordinator led again 3 s later, and `generate` went on. In the production run the recorded samples
leapt from 3% to 96% between two looks, so the kill tested little. No size between 8 and 16 GB was tried.

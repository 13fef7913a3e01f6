# Scenes that take turns on tiny workers waste enough work to miss the simulator's bound on time

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `ferry_simulator --rivals`, with `--seed 96000242`, with `--seed 5007`, and with
`--seed 95160182 --janitor --faults failing-disk,old-disk,one-way-cut,outcast`.

**How it showed.** The orders were not done within [the rivals' bound](large-orders-miss-the-time-bound.md). Nothing stalled. In a trial build
with no such bound, each of these runs ended and passed every other check.

| Seed | Needed | Allowed | Rays beyond the reference's | Paths thrown away by turns | Paths speculated |
|---|---|---|---|---|---|
| 96000242 | 489 s | 480 s | 29% | 3,421 | 10,888 |
| 5007 | 932 s | 597 s | 23% | 19,904 | 3,552 |
| 95160182 | 244 s | 240 s | 11% | 5,192 | 0 |

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** These workers have 1.2 MB, so their windows set the pace, and any waste is lost time. There are two kinds.

- The end of a scene's turn throws away the finished pieces of every unit that is still open. A turn is five times as long as the scene
  took to record its *first* progress, which is early when one of its jobs has small units and another has large ones.
- A keeper speculates on a stolen piece that is slow but sound. In 96000242 the thief's disk had failed, so it held no regions, and nearly all the
  rays of both copies were traced by the other worker. The usual time of a stolen piece is taken to be 4 s at most.

The bound is also close to what a farm that wastes nothing needs. It counts 150 ms for each window of rays, but a simulated turn takes about
200 ms. `--seed 95180369 --bakes --faults etcd-rewind,kill-leader,pause-leader` missed it on an earlier commit. It now needs 278 s of 288, and
wastes 1%.

The homes' longer patience is not the cause: none of the three runs retried a path for silence. Forty-eight seeds with no faults took
4,379 s in all before that change and 4,289 s after it. With faults they took 6,711 s and 6,935 s, the median ratio was 1.00, and only 5007 failed.

**Fix.** A keeper puts the open units of a job that stops on a shelf, with their finished pieces, and takes them down when the job starts again. A stop then loses only
the paths in flight, whether it is for a turn, a better job or a pause. The shelf has a sixth of the units' memory, or 128 KB, and the oldest go first.

Other changes had moved the simulator's random numbers, so the three seeds were already in time, and only their waste can be compared. The last column also has
[the new window](tight-farm-sheds-its-work.md), but for the last row.

| `--rivals` | Rays beyond the reference's, and time, before | After |
|---|---|---|
| 5007 | 9.4%, 311 s | 2.8%, 305 s |
| 95160182, as above | 5.9%, 260 s | 1.7%, 259 s |
| 96000242 | 8.0%, 657 s | 7.7%, 623 s |
| Seeds 1 to 16, no faults | 7.8%, 1,671 s | 2.7%, 1,603 s |

Seeds 201 to 260, with their own faults, all passed. What is left in 96000242 is speculation, on a tenth of its paths. That is work of a worker that had nothing else to do, and was left alone.

| Tried and not kept | Result |
|---|---|
| Turns twice as long | 96000242 needed 415 s and 95160182 222 s, but 5007 still 812 s, and other scenes would wait twice as long |
| A stolen piece's usual time may be a minute | 96000242 wasted 10% in place of 29%, but needed 521 s in place of 489 |
| It may be as long as the keeper's own pieces took | 96000242 speculated on 9.0% in place of 9.9%, and needed 630 s |
| Open no units near the end of a turn | Not built. It needs a new state in the plan, and the next scene would wait for the slowest unit |

**Test.** `worker.TileSchedulerTest.AJobThatIsStoppedAgainAndAgainTracesNoFinishedPieceTwice`, and `simulator.Simulation.WastesTooLittleOnRivalScenesToBeLate`.

**Cost.** The shelf's memory, which no other part was using. Units of a job that is cancelled stay there until newer ones push them out.

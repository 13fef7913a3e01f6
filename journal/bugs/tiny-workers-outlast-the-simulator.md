# A simulated frame on tiny workers can outlast the simulator's limit

**Status:** open. **Kind:** slowness. **Reproductions:** `ferry_simulator --store --seed 34`. Two causes are fixed, and with them `--memory 512KB --seed 114`.

**How it showed.** The job was still advancing when its time ran out. Small changes to the roles moved seed 1235, which CI runs, to either side of its limit. Of nine rules for
[shedding](shedding-keeps-its-window.md) about half passed, and the one in use was chosen among those.

**Cause.** It was not shedding, which cost that seed 3% of its paths. A simulated turn takes as long however few rays it has, so a frame's time is its number of turns. Two things wasted them.

- **Thieves hoarded.** A thief asked for 2,048 paths a thread, though its window held 15. The pieces waited in its hand for minutes, seemed lost to their keepers, and were traced twice.
  That took from 12 to 48% of a job's paths, by chance, which is why any change acted like a new seed.
- **A full inbox was not a full turn.** A second turn was queued only for 1,024 rays, and these inboxes hold 30. So rays were returned while a turn's place stood empty, and their homes cut their windows.

**Fix.** A thief asks for no more than its window holds, and a half-full inbox is a full turn. The limit is as it was.

| Seconds after the faults | Limit | Before | Smaller thefts | And fuller turns |
|---|---|---|---|---|
| Seed 1235 | 1,004 | 815 | 702 | 523 |
| Seed 1229 | 4,794 | 3,145 | | 2,910 |
| With 512 KB: seed 114 | 1,280 | failed | | 831 |
| Seed 126 | 447 | 417 | 372 | 286 |
| Seed 140 | 735 | 376 | 407 | 324 |
| Seeds 101 to 160 but for 114, in all | | 6,387 | | 5,094 |

The slowest of those sixty now takes 65% of its limit. A quarter of the inbox did about as well as half. To queue a second turn always was worse than never (937 s), since each ray then waits for two.

**Test.** `worker.WorkStealer.ATinyHomeStealsNoMoreThanItsWindowHolds`, and the simulator's mixed faults. What is left has
`simulator.TinyWorkers.DoNotGoAtThePaceOfOneThreadThatServesAHotRegion`, which is marked as expected to fail.

**Cost.** None that was seen. The inbox of a real worker, which has at least 48 MB, holds many turns.

**What is left.** `--store --seed 34`, and `--seed 7 --faults kill-worker,lose-worker,crash-in-write`, which CI runs, both pass now, but a change to the roles can move either past its limit. That is not repeated work:
under a fifth of their longest jobs' paths are traced twice. The frame goes at the pace of a worker with one thread that serves a hot region, and whose turns hold only 30 rays.

| Seed 7 in three builds | Seconds | The worker that cast most rays had | Its one thread was busy for |
|---|---|---|---|
| Hot regions on several workers | 284 | 10% of them | 77% |
| On two with one thread each | 582 | 30% | 94% |
| The same | Over 925, and failed | 33% | 96% |

Replicas do not help there. Seed 34 has none. In seed 7 the assignees of the slow scene's hot regions never get them, probably since they have room for under two average regions, and the leader knows only the average size.

With no fault, six workers of three threads took 100 s for a narrow view. When the server of its hottest region had one thread they took 178 s, and when any other had, 98 to 127 s.

**Next.** Let a region's other holder serve it, if that has more threads to spare and no replica fits.

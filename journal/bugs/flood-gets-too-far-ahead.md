# A job that came first in line had no room at a small keeper

**Status:** fixed. **Kind:** unfair shares. **Reproductions:** `ferry_simulator --flood --faults none --seed 9`, at dfd6089f.

**How it showed.** At 292 s, an artist who flooded the farm had had 24 s of it too much while another waited.

**Cause.** The flood had borrowed about 13 s for jobs near their ends, as it may. The leader then put the other artist's job first, and for 8 s that job got nothing. All its remaining tiles were at one keeper,
which had room for two units, and the flood's jobs had opened both while they were first. Their rays now came last everywhere. [An earlier fix](flood-gets-too-much.md) only kept later jobs from taking that room afterwards.

**Wrong guess.** 69958a9c lent nothing for brief jobs to an artist with a long queue. The flood had no brief job at the time, so that only changed the seed's course. The rule is gone.

**Fix.** The first job in line may open two units whatever the others hold, up to four in all.

**Test.** `worker.TileSchedulerTest.AJobThatComesFirstHasRoomForAUnitAtOnce`, which was seen to fail without the fix.

| How far any artist got ahead, in seconds; 24 fails | Before, without that rule | After |
|---|---|---|
| Seed 9 | failed | 9.5 |
| The worst four of 80 new seeds, from 6600000 | failed, 22.7, 20.2, 16.8 | 18.5, 14.8, 13.2, 13.1 |

**Cost.** A keeper that has room for fewer than four units may hold the sums of two more tiles.

# The invariants of the leader

**Topic:** The control plane and faults. **Question:** How are the leader's sums and indexes checked? **Answer:** One walk over all its state, which the simulator makes between callbacks. **Key number:** 3 of 4 planted bugs were missed without it

**Decision.** `coordinator/invariants.cpp` states the leader's invariants, each in a sentence. The simulator and the unit tests check them, and a real farm does not. **Date:** 2027-01-10. **Status:** in use.

## The problem

The leader keeps many sums and indexes beside the things that they count: promised room, pins, the bytes of shots, and the lists of open jobs. The simulator's checks see only clients' answers and the disks.
So a wrong sum was found only if it went on to break a promise within the few minutes of a seed. A leak of room may take weeks to do that on a real farm.

## The options

| Option | Verdict |
|---|---|
| `FERRY_ASSERT` for everything | A false assertion would stop the leader and then the standby. Some invariants also rest on what workers or etcd say, such as that a tile's keepers differ. Only three assertions were added, each of a counter that must not fall below zero |
| A method of each class | The invariants that span classes, such as pins and jobs, would have no home |
| A timer in the simulator | Any new event changes the trace of every seed |
| One class that is a friend of fourteen, called before some of a coordinator's callbacks | Chosen |

That copies lie in two failure domains is not in the list. The leader only works towards that, and the simulator already checks it against the disks. The fuzzers, whose workers lie, do not make the check.

## What it catches

Each bug was planted alone, and ran in seeds 1 to 10 with `--janitor --wrangler`. The checks were then not yet spaced by the 1,000 further events that are described below.

| Bug | Seeds that fail without the check | With it |
|---|---|---|
| The bytes of an expired job's shot stay counted | 0 | 10 |
| A worker that loses a region keeps the room that was promised for it | 0 | 4 |
| A volume forgets its promises when a worker comes or goes (`tests/planted/forgotten_promises.patch`) | 0 | 9 |
| An expired job still pins its scene | 10. Seed 5 fails at 243 s, and names a blob | 10. Seed 5 fails at 56 s, and names the pin |

The check found no bug in the leader as it was.

## What it costs

The first guess was that one event for each condition tested would be spacing enough. By `perf`, the check then took 0.2 to 0.9% of three ordinary seeds, but 8.8% of a simulation of restores, whose farms are tiny and whose events are cheap.
Most of that was the walk over the ledger's empty places. So 1,000 more events now pass between two checks. The check then took 0.3% of an ordinary seed, and 2.4% of that simulation of restores (one run of each).

## Two simplifications beside it

**One `write`.** Each caller used to choose whether workers keep a copy of its record. The table in `common/record_kinds.cpp` now decides, and a kind that the table lacks is copied.
The guess that the key alone could always decide was wrong: a running job's counts, a worker's session, a new scene, a scene's placement and the erasure of a malformed reel go without a copy on purpose. Those five call `write_uncopied`.
Direct calls of `Election::write` fell from 44 to 11. The rest are in `History` itself, and in code that is given no `History`.

**The ledger of room is no longer a mailbox.** Word of shortages goes through `DiskPressure`, and the ledger is tested with random tables. The grants are still not computed from one snapshot.
That would change when room is given out, and with it every simulated trace, so it was not tried.

Seeds 1 to 12 in each of eleven modes had the same trace before and after all this. A simulation of restores prints no trace; its 12 seeds had the same rounded totals of events and time.

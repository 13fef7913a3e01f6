# Many jobs on a tight farm of tiny workers shed half their work, and show no progress for minutes

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `ferry_simulator --seed 94001297 --tight`.

**How it showed.** Nine jobs on four workers of 1.8 MB crawled, until none had shown progress for 120 s, which the simulator takes for a
stall. The jobs said that they had got nowhere and might only be slow. In a trial build with no bounds on time they all ended, about 200 s later,
and the run passed every other check.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** A home lets out more credit than it could store as rays. If a returned run does not fit, it sheds that run's whole attempt, and halves the
window of that job. Here a home has 24 KB for rays, and a ray of the grove takes about 200 bytes. Other homes' rays can fill two thirds of
that, and other jobs' deferred rays the rest. So the attempt that is shed is often not the one to blame, and halving its window does not help:
jobs were still shed after all six halvings, with a dozen paths out. The farm shed 22,141 paths, and traced 206,504 rays where 94,604 were needed.
Every retry was a shed, and none was a timeout.

Pieces were finished all through those 120 s, but no unit was. The simulator did not count that work either. It charges each retried path with its whole
credit, which was 42 rays in one job whose paths have five or six.

**Fix.** Two things were wrong: the only signal was the loss itself, and it went to one job, though all share the memory. So a home has one window for all jobs (`worker/tiles/credit_window.h`).
It begins at what the home can store, and is halved once a round when deferred rays take half as much as is free, which is before anything is shed. Rounds are counted in credit and not in seconds.

`--tight`, seeds 1 to 10, no faults. Shed paths are a share of the frames' paths, and extra rays of the reference's.

| | Shed | Extra rays | Seconds in all |
|---|---|---|---|
| Before | 23% | 19% | 1,078 |
| A shed halves every job that has rays deferred | 22% | 20% | 1,112 |
| Memory is kept from other homes' rays | 21% | 19% | 1,081 |
| Rays of shed attempts are dropped from the inbox | 24% | 23% | 1,112 |
| A job's window is halved early, when deferred rays take as much as is free | 10% | 12% | 1,146 |
| One window, halved as early, and with no slow start | 8.1% | 6.8% | 1,062 |
| With a slow start | 6.7% | 6.0% | 1,048 |
| Growing by a 32nd, and not an eighth | 3.0% | 2.3% | 1,186 |
| Halved at half as much, growing by an eighth | 2.6% | 2.2% | 1,095 |

The first three are the ideas that had been left to try, or like them, and gained nothing. Earlier, windows that never grew back took 922 s in place of about 1,180 s on the seed above, and no overcommitment took 1,494 s.

**One window let a blocked job block the others,** since after a cut it may hold more than all of it. So each job can always have its equal share. A draft should also not be slowed by a final that
fills the memory. Sparing every job that has no rays deferred brought the bug back: 94001297 shed 39%, and took 1,281 s. So only the first job in line is spared.

| As it is kept, with the seeds' own faults | Shed, extra rays and time, before | After |
|---|---|---|
| 94001297 | 101%, 85%, 749 s | 2.1%, 31%, 860 s |
| Seeds 101 to 124 | 30%, 29%, 7,722 s | 3.9%, 13%, 8,059 s |

Other changes had moved the simulator's random numbers, so that seed no longer stalled, but it shed as much as ever. Most of the extra rays that are left are of faults and of speculation. Seeds 201 to 230 all passed, and shed 6.5%.

**Test.** `worker.CreditWindow.*`, `worker.HomeTest.ASmallHomeBeginsWithNoMoreCreditOutThanItCouldStore`, and `simulator.Simulation.ShowsProgressWithManyJobsOnATightFarm`.

**Cost.** The simulator's farms are no faster for it, and some are slower: a simulated turn takes as long however many rays it has, so waste is nearly free there.
The guard `tight.cold.seconds` rose by 2.3% in a trial, and is 0.3% over its record as the window is kept. A worker with 1.9 GB for each thread begins with its whole window, as before.

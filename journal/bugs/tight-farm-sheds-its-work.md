# Many jobs on a tight farm of tiny workers shed half their work, and show no progress for minutes

**Status:** open. **Kind:** broken promise. **Reproductions:** `ferry_simulator --seed 94001297 --tight`.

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

**Fix.** None yet. With windows that never grow back, the jobs took 922 s in place of about 1,180 s. With no overcommitment they took 1,494 s.
Neither was kept. What is left to try is to halve the window of the job that has most rays deferred, and to admit fewer of other homes' rays while a
home is shedding.

**Test.** `simulator.Simulation.ShowsProgressWithManyJobsOnATightFarm`, which is marked as expected to fail. Any change that moves the
simulator's random numbers may hide the bug from that seed.

**Cost.** None.

**Attempts to break it.** There is no fix to break.

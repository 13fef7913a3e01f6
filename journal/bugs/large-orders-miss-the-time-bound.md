# A large order on one simulated worker of 1.2 MB can miss the simulator's bound on time

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `ferry_simulator --rivals`, with the seeds 110038 and 120040.

**How it showed.** The orders were not done in the 120 s that each is allowed. One of 300 seeds missed it, and two of the same 300 did
at 50a9a74. Nothing stalled, and no image was wrong.

**Found by.** The simulator, in a sweep of new seeds.

**Cause.** Mostly the test's own. A simulated turn takes about 200 ms however few rays it has, and such a worker's window has room for
30 to 170 paths. In 120040 the farm traced only 3% more rays than the reference, and still needed 740 s of the 720 allowed. The least real
worker has 75 times that window.

In 110038 the farm was partly at fault. Two scenes changed places every few seconds, and each change threw away the open units. A turn
was as long as loading the scene called for, however slow its units were.

**Fix.** A scene's turn lasts five times as long as its last one took to record any progress, if that is longer than its usual turn. In
110038 the farm now traces 16% more rays than the reference.

The bound is at most 120 s an order. With `--rivals` alone, a farm may go past it, up to the time for one window of the reference's rays in
each turn, and 1,200 s in all. That time is doubled if a lost worker was replaced by two: seed 92004907 wasted 4%, and was slower on two
than on one. It may do so only while it has thrown away no more than a fifth of its work, which was not checked before.

**Test.** `coordinator.SceneTurnsTest.ATurnIsLongEnoughToPayForTheUnitsThatItsEndThrowsAway`, which was seen to fail without the fix, and
`simulator.Simulation.FinishesLargeOrdersInTimeOnOneSmallWorker`.

**Cost.** A scene whose units are slow keeps its seat for longer, up to the same five minutes, so a final of another scene waits longer.

**Attempts to break it.** An independent review agreed that the old bound was wrong: a new seed missed it having wasted 1%. But
the new one was only wider, since it passed every run that the old one did. So the rivals now have only 120 s and four times the time of their
windows, wherever that is less than 120 s an order. It is less for five seeds in six, and no sound run needed more than twice that time. With a
home's window cut to an eighth, the old bound failed 3 of 30 seeds, and this one fails those and 4 more.

Other changes had given the test's two seeds smaller orders, so that they passed even without the fix. The test now has a seed that needs
more than the old bound. The longer turn is held only by its unit test: 300 seeds did not notice its removal.

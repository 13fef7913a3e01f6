# A large order on one simulated worker of 1.2 MB can miss the simulator's bound on time

**Status:** open. **Kind:** broken promise. **Reproductions:** `ferry_simulator --rivals`, with the seeds 110038 and 120040.

**How it showed.** The orders were not done in the 120 s that each is allowed. One of 300 seeds missed it, and two of the same 300 did
at 50a9a74. Nothing stalled, and no image was wrong.

**Cause.** A simulated turn takes 150 ms however few rays it has, and such a worker's window leaves it 50 to 80 rays a turn. In both
seeds its threads were busy for 95% of the time. In 120040 the last job was alone for 500 s, so its memory alone sets the pace. In 110038
the farm is partly at fault: two scenes changed places every few seconds, and each change threw away the open units. That took about
two fifths of the speed.

**Fix.** None. What is left to try is a scene's turn that grows with the time that its units take. That would not help 120040.

**Test.** `simulator.Simulation.FinishesLargeOrdersInTimeOnOneSmallWorker`, which is expected to fail. Any other violation fails it.

**Cost.** None.

**Attempts to break it.** None yet.

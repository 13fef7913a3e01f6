# One cut-off worker had a sound one quarantined too, and a job paused

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `ferry_simulator --seed 99002558 --wrangler`.

**How it showed.** Of four workers, two were drained, and a third was cut off from all the others and quarantined. The leader then quarantined the fourth as well, and every region was without a copy.

**Found by.** The simulator, in a sweep of 5,000 new seeds.

**Cause.** The leader swaps the two ends of a broken link if that leaves more failure domains that can take data. It counted the domain of a drained worker, which takes none.

**Fix.** Workers that are draining do not count.

**Test.** `simulator.Simulation.QuarantinesNoSoundWorkerForTheDomainOfADrainedOne`, whose seed was seen to fail without the fix.

**Cost.** None.

**Attempts to break it.** An independent tester broke it, in one of 1,440 seeds with cuts: `ferry_simulator --seed 84010026 --wrangler --workers 4 --faults outcast,hermit,one-way-cut` hangs, and passes without this fix.
Draining workers do take data when the farm cannot spare them. There two sound ones count as no domain, so they stay in quarantine, the cut-off worker is the only one up, and every push is refused.
The test's own seed now has the same trace with and without this fix. On four real workers, two draining and one cut off, only the cut-off one was quarantined, and the image was exact.

# A mended machine stays in quarantine if the whole farm has slowed meanwhile

**Status:** open. **Kind:** slowness. **Reproductions:** `fixes4/grey/mended_machine_stays_in_quarantine`.

**How it showed.** A machine was put out for its link, the link was mended, and the leader's own link was capped at 100 Mbit/s. The machine was still out after 106 s, where it is usually back within 6 s. A mended disk stayed out in three runs of five after a neighbour's death.

**Found by.** An independent tester of [the quarantine](../half-alive-machines.md).

**Cause.** A machine returns once it passes a mark that was set by another machine's rate at the time of the verdict. The mark only halves every ten minutes.

**Fix.** None has been tried. To try a sound machine beside it each time would mend it. But a busy machine's trial is slow too, so a bad link might then come back under load, and that wants a run on many real machines.

**Test.** `simulator.AilingFarm.AMendedDiskComesBackThoughAllDisksHaveSlowedMeanwhile`, which is marked as expected to fail. It demands that the machine is back within 90 minutes.

**Cost.** None.

# A submit was refused just before a lagging machine was called back

**Status:** fixed. **Kind:** false refusal. **Reproductions:** `fixes4/grey/submit_is_refused_before_the_lagging_machine_is_called_back`.

**How it showed.** One of three machines was in quarantine for a slow link, and another lost its power. A submit then exited 75 with "too few workers", in three runs of seven. No release had this.

**Found by.** An independent tester of [the quarantine](../half-alive-machines.md).

**Cause.** The leader reckoned whether it could spare the lagging workers before it judged who was down. So for one review the farm had one failure domain.

**Fix.** The other workers are judged first.

**Test.** The script passed eight runs of eight with the fix. `simulator.AilingFarm.TheLastWorkerOfARackIsCalledBackAsItsNeighboursAreFoundDown` states the rule, but it also passes without the fix, for a reason that was not traced.

**Cost.** None.

**Attempts to break it.** None yet.

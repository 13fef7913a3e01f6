# Long paths were taken for lost, and then slowed the recovery from a real loss

**Status:** fixed. **Kind:** lost time. **Reproductions:** its tests, and two frames on [400 real workers](../wide-runs.md).

**How it showed.** With no fault, 351 pieces of a final of `regatta` started again after 12 s of silence, and its first preview came after 76 s of 80. A final of `tavern` restarted 74, and then lost a machine
with 65% done. Its last twentieth took 42 s. Crops of both images were exact.

**Cause.** The steps of a walk return no credit, and nor does a ray that only crosses regions. So a path could hop for many seconds and send its home nothing, and the home could not tell that from a loss.
When the late results came, the job's least patience rose to 24 s. That also replaced the 1 s for which the home waits after a real loss.

**Fix.** Every turn sends results to the home of each attempt that it has met, even if they are empty. A silence is then one hop long at most. The two timeouts also learn apart.

To send such news only every so many hops would need a count in every ray. It would also not do after a reported loss, since in mid-frame two hops can take the whole second.

**Test.** `worker.HomeTest.WaitsForAPathThatHopsForAMinuteAndSoonNoticesItsLoss` and `RetriesPromptlyAfterALossThoughItsLastResortHasProvedTooShort`, which were seen to fail without the fix.

**Cost.** About ten bytes for each attempt in a turn that ends none of its rays. A piece that has lost one ray starts again only when its other paths have ended.

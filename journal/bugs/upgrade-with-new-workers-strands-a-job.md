# An upgrade onto new workers left a job paused for a day

**Status:** fixed. **Kind:** hang. **Reproductions:** none in the shared set.

**How it showed.** A job had all its samples while the store was down. The version changed, the workers were replaced, and the store came back. Other jobs started again at once, and this one only after `ferry forget`.

**Found by.** An independent tester of the fixes to the farm. No release has it.

**Cause.** A job is not started again while absent workers may have its image, and they were awaited for a day.

**Fix.** For this purpose they are awaited for `kRecoveryTime`.

**Test.** `simulator.StoreOutage.AFrameThatOnlyFormerWorkersHadStartsAgainAfterAnUpgrade`.

**Cost.** An image whose only holders come back later than that is traced again.

**Attempts to break it.** None yet by anyone but its author.

# A small home sheds the same paths for ever

**Status:** fixed. **Kind:** broken promise. **Reproductions:** its test.

**How it showed.** A job with a clamp stood at 98% on simulated workers of 512 KB, with no fault at all. Real workers have too much memory for it.

**Found by.** The simulator, when smaller regions shifted its timing.

**Cause.** One bundle of paths could reserve all the memory of rays for samples that might be split. The first of its rays that had to be deferred then found
no room, so the attempt was shed, and began again in the same way.

**Fix.** A bundle has no more paths than the share of split samples has room for.

**Test.** `simulator.Simulation.PausesForLostRegionsAndResumes`, with seed 22.

**Cost.** None.

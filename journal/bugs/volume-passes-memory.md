# `ferry render` passes `--memory` with a volume that is larger than that

**Status:** open. **Kind:** other broken promise. **Reproductions:** `known/volume_passes_memory`.

**How it showed.** A volume of 273 MB took 118 to 146 MB of 100, with four threads or more. One or two threads stay within it, and so did workers.

**Found by.** Ferry's own documents admitted it, and an independent reviewer of d44ac740 reproduced it.

**Cause.** From reading the code: each `RegionCache::Reader` keeps evicted regions through a long cast, and `share_memory` allows only a fifth for that.

**Fix.** None has been tried.

**Test.** `system.usd_endless_work.Memory.test_a_volume_that_does_not_fit`, which is marked as expected to fail. The bug needs a race, so the test also passes if it does not show.

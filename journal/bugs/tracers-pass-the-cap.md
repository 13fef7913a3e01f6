# Many jobs with many layers took workers past their cap

**Status:** fixed. **Kind:** crash. **Reproductions:** `worker/many-jobs-pass-cap`.

**How it showed.** Sixteen small jobs with every AOV took workers of 96 MB to 120 MB.

**Found by.** The independent review of 50a9a74 that covered the worker.

**Cause.** A worker kept ten tracers a thread, of up to a few megabytes each, and no budget counted them.

**Fix.** `TracerPool` keeps the tracers at work and the spares within `MemoryBudget::tracers`, by their bytes.

**Test.** `system.farm_stalls.Caps.test_many_jobs_with_every_layer_stay_under_the_cap`.
It was seen to fail without the fix.

**Cost.** A worker with little memory for each thread may have fewer turns under way than threads, for a job with many layers.

**Attempts to break it.** An independent review ran the sixteen jobs on three workers of 64 MB and two threads, with TLS, in
memory cgroups of version 1, and paused one worker meanwhile. The highest peak was under 40 MB, and none was killed.

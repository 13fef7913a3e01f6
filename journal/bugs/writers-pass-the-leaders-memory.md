# The leader passed its memory while it wrote files, and one artist's PNGs held up everybody's

**Status:** fixed. **Kind:** broken promise. **Reproductions:** `limits/slow_outputs_swell_the_leader`, `limits/compressed_exrs_swell_the_leader`, `limits/leader_that_denoises_passes_a_gigabyte`, `operator/leader_passes_its_memory_to_denoise` and `limits/denoised_pngs_starve_other_artists_drafts`.

**How it showed.** Slow outputs, one DWAB frame and one denoising each took the leader past 1 GB. Beside denoised PNGs, another artist got four tiny PNGs in a minute.

**Found by.** The testers of limits and of the operator's tools.

**Cause.** Writers were limited by their number, and by one lock for all whole images.

**Fix.** They are limited by bytes. See [the decision](../writers-memory.md). The first script was run with 12 artists in place of 20, to save disk.

**Test.** `system.writers_limits.Memory`, `WritersMemory` and `Exr.PartsThatAreWrittenAFewAtATimeHaveTheSamePixels`.

**Cost.** The leader takes twice as long to denoise. An EXR with one very large part is refused.

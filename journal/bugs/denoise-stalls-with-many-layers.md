# `--denoise` with many layers stands still on workers of 512 MB

**Status:** fixed. **Kind:** hang. **Reproductions:** `client/denoise_stalls_with_many_layers`.

**How it showed.** A frame of 63 channels leaves the client and all workers idle, with no message. With 11 it takes 7 s. A client with no denoiser of its own exited 1 after six minutes, with no file.

**Found by.** An independent reviewer of d44ac740 who covered the clients.

**Cause.** `DenoiseService::serve` needed room for every channel of a block's surroundings, and 208 MB. From about 53 channels that never fitted, and it answered "not ready" for ever.

**Fix.** Of the tiles around a block, keepers send only the nine channels that the denoiser reads. The block's own tiles take 4 MB at most, so any block needs under 17 MB, and every worker with a denoiser has twice that.
Smaller blocks would not have done: even one tile has 48 around it, which fit only up to 100 channels.

**Test.** `system.room_on_workers.Denoising.test_a_frame_may_have_a_compositors_usual_layers`, which failed before the fix. It now also compares every channel with one process's.

**Cost.** `ReadTiles` has one more field, so the nodes' protocol is 46.

**Attempts to break it.** An independent tester reports: Frames of 51 to 87 channels, with halves, overscan and groups named like the guides, were denoised on workers of 512 MB with every other channel exact.
A later tester wrote sequences of passes with denoised light groups, drafts, parts and patterns, while workers and the leader were killed or paused. The workers had 96 to 640 MB, in one run on disks of 100 MB, and in another the outputs filled up.
In all 60 files the exact channels equalled those of `ferry render`, and the denoised ones were within 0.07% of them on average.

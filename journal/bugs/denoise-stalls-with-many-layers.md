# `--denoise` with many layers stands still on workers of 512 MB

**Status:** open. **Kind:** hang. **Reproductions:** `client/denoise_stalls_with_many_layers`.

**How it showed.** A frame of 63 channels leaves the client and all workers idle, with no message. With 11 it takes 7 s. A client with no denoiser of its own exited 1 after six minutes, with no file.

**Found by.** An independent reviewer of d44ac740 who covered the clients.

**Cause.** From reading the code: `DenoiseService::serve` needs room for every channel of a block's surroundings, and 208 MB. From about 53 channels that never fits, and it answers "not ready" for ever. `DenoiseBlocks::most_side` goes only by the size of the answer.

**Fix.** None has been tried.

**Test.** `system.room_on_workers.Denoising.test_a_frame_may_have_a_compositors_usual_layers`, which is marked as expected to fail.

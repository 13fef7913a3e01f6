# A sequence that nobody could denoise was acknowledged and traced, and never written

**Status:** fixed. **Kind:** hang. **Reproductions:** `denoised_sequence_is_accepted_and_never_written` of `core` and of `limits`, and `operator/denoised_4k_sequence_is_accepted_and_never_written`.

**How it showed.** On workers of 256 MB, a 4K EXR with `--denoise` was traced, and then stayed `paused`, blaming the outputs.

**Found by.** Three testers, each alone.

**Cause.** The submit asked only whether the leader has the denoiser. It checked the leader's memory only for a PNG.

**Fix.** The submit exits 2 if no worker that the farm knows can denoise, and any frame is too large for the leader. A refinement is checked too. A farm that knows no worker takes the sequence, since it may be about to get large ones.

**Test.** `system.sequence_admission.WhatCanNeverFit.test_a_frame_that_nobody_can_denoise_is_refused`, which fails without the fix.

**Cost.** None. If the workers that can denoise leave after the submit, the sequence waits for one, as a job waits for a worker that can load it.

## Attempts to break it

An independent tester keyed only the last frame to 4K with `--denoise`, on workers of 256 MB, and the submit exited 2. A small denoised sequence was written.

# `ferry render` passes a `--memory` that has no room for the image, and says nothing

**Status:** fixed. **Kind:** other broken promise. **Reproductions:** `known/large_frame_passes_memory`.

**How it showed.** A 4K frame with four layers took 506 MB of 100, and exited 0.

**Found by.** Ferry's own documents admitted it, and an independent reviewer of d44ac740 reproduced it.

**Cause.** `Reference::render` allocated the image unchecked, and `share_memory` then gave the caches an eighth of `--memory` however little was left.

**Fix.** `ferry render` works out what the image needs before it allocates it, and exits 2 with that figure. The caches' least share is 6 MB.
The program's own size was a constant there, until [lights, skies and the denoiser were counted](lights-and-denoiser-pass-memory.md).

**Test.** `system.usd_endless_work.Memory.test_an_image_that_does_not_fit`, which failed before the fix. It now also renders within the memory that the refusal names.

**Cost.** A command that passed its `--memory` in this way is now refused.

**Attempts to break it.** An independent tester reports: The figure that the refusal named was refused again on 32 cores, and passed by wide frames; both are fixed.

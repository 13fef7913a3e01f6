# `ferry render` passes a `--memory` that has no room for the image, and says nothing

**Status:** open. **Kind:** other broken promise. **Reproductions:** `known/large_frame_passes_memory`.

**How it showed.** A 4K frame with four layers took 506 MB of 100, and exited 0.

**Found by.** Ferry's own documents admitted it, and an independent reviewer of d44ac740 reproduced it.

**Cause.** From reading the code: `share_memory` goes on however little is left.

**Fix.** None has been tried.

**Test.** `system.usd_endless_work.Memory.test_an_image_that_does_not_fit`, which is marked as expected to fail.

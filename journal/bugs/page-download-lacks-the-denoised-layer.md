# The page's download of a job that was submitted with `--denoise` lacks that layer

**Status:** open. **Kind:** other broken promise. **Reproductions:** the steps below.

**How it showed.** Nothing says so. `ferry wait --denoise -o` gives it.

**Found by.** An independent reviewer of d44ac740 who used the two web pages in Chromium.

**Cause.** From reading the code: `--denoise` is an option of the client's delivery, so the job has only the layers that guide it, and the page cannot tell.

**Fix.** None has been tried.

**Test.** `system.page_truth.Downloads.test_a_download_has_the_denoised_layer_or_the_page_says_otherwise`, which is marked as expected to fail.

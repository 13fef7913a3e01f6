# The page's download of a job that was submitted with `--denoise` lacks that layer

**Status:** fixed. **Kind:** other broken promise. **Reproductions:** the steps below.

**How it showed.** Nothing says so. `ferry wait --denoise -o` gives it.

**Found by.** An independent reviewer of d44ac740 who used the two web pages in Chromium.

**Cause.** From reading the code: `--denoise` is an option of the client's delivery, so the job has only the layers that guide it, and the page cannot tell.

**Fix.** The plain download is the file of `ferry wait JOB`, which has no such layer either. At first the page only said so. A finished job with the two guiding layers now has a second button,
which has the workers denoise it through the API that `ferry wait --denoise` uses, and joins their tiles. If no worker can, it says so, with the command. A viewer's token is refused.

**Test.** `system.page_truth.Downloads.test_a_denoised_download_is_the_file_of_ferry_wait`, and `test_the_page_says_if_no_worker_can_denoise`. An image of one block is equal bit for bit. With more, only the denoised layer may differ, by under 1%, since the page takes its exposure from proofs.

**Cost.** The page repeats the client's rules for a block's size and for the exposure. It asks four workers at a time, so a large frame takes longer than with the command.

**Attempts to break it.** An independent tester reports: Both downloads were tried with 1x1, a crop, overscan, halves, 134 channels at 3840 wide, a refined job, a store-only job, an artist's token, and a killed or stopped worker; all opened and matched ferry wait, the denoised layer of several blocks within 0.2% on average.

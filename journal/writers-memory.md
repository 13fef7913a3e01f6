# The memory of the leader's writers

**Topic:** Storage and memory. **Question:** How does the leader write any frame within its 1 GB, and hold up nobody's draft? **Answer:** Each step of a write waits for its bytes in one of three parts, and the large steps are made smaller. **Key number:** Beside slow outputs the leader's peak fell from 1,011 to 95 MB

**Decision:** writers ask for 12 MB of tiles at a time, compress a few parts at a time, and denoise in blocks. They share 656 MB in three parts, by the size of the need. **Date:** 2027-01-10. **Status:** in use.

## The problem

Writers were limited by their number, and by one lock for whole images. Neither says anything of bytes, and the lock made a thumbnail wait for a frame that the workers were denoising.

## Figures

Each was taken once or twice, on a machine of 32 cores under a load of about 80. Those marked * are the testers', at 0452dc73.

| What | Before | After |
|---|---|---|
| The leader's peak, with 12 artists' layered frames and outputs of 4 MB/s | 1,011 MB | 95 MB |
| The same for 7680 x 256 with eight light groups, in DWAB parts | 1,100 MB* | 447 MB |
| The same when it denoises layered frames of 1920 x 1080 | 1,063 MB* | 266 MB |
| Twelve small PNGs beside another artist's denoised PNGs | Four in 60 s* | 1.0 s |
| The leader's CPU time to denoise 1280 x 720 | 11.7 and 11.4 s | 24.1 and 24.1 s |
| The same to write two layered frames of 1920 x 1080 | 1.36 and 1.34 s | 1.46 and 1.51 s |
| The same for 200 frames of 8 x 8, which includes [the new drafts](one-last-writer.md) | 1.28 and 1.32 s | 1.48 and 1.42 s |

## Options

| For | Option | Why, or why not |
|---|---|---|
| The line | One line for one budget | A draft waits behind a large frame |
| | Whoever fits goes first | A stream of drafts keeps a large frame out for ever |
| | **Three lines, for needs of up to 2, 32 and 512 MB** | Neither can happen. A large PNG still waits for other large ones |
| Denoising | Give the denoiser what the image leaves | Its smallest tiles take 400 MB, so nearly every real frame would be refused |
| | **The workers' blocks** | Any size fits, with code that exists. The blocks' surroundings double the time |
| Wide rows | Refuse them | A compositor's usual 8K file would be refused |
| | **Fewer threads, and then a few parts at a time, whose chunks are copied into one file** | Each pass inflates the tiles again. One part that is too large by itself is refused at the submit |

## What is left

- The largest PNG that the leader denoises itself may take 200 MB more than it is counted for.
- Writers that hang in mid-file keep their bytes until their share is unmounted. If the outputs span several shares, they can hold up the others' frames meanwhile.

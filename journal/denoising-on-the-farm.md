# Denoising on the farm

**Topic:** Shading and lights. **Question:** Who denoises a farm's image? **Answer:** The workers, in blocks that the client deals and fades together, and that the workers keep. **Key number:** A frame of 60 channels takes 14 CPU s, down from 45, and a second fetch none

**Decision.** As a job's last tiles are traced, its client deals blocks of the image to the workers, which denoise them with 64 pixels of overlap, each in a process of its own, and keep the results.
**Date:** 2027-01-08, and 2027-01-10 for [the pieces](#pieces-in-place-of-whole-tiles). **Status:** in use. The sections before that one describe the first design. [after-the-last-tile.md](after-the-last-tile.md) has what the pieces took on real machines.

**The problem.** At 4K, 64 denoised samples beat 256 plain ones, but the three filters take 11 µs a pixel on an Intel Emerald Rapids core, and more on a busy one. That is 90 core-seconds or more on one client.

## The overlap

The library's own tiles overlap by 112 pixels, and its two stages in a row would need twice that to equal a whole image. Four hundred workers have blocks of 160, so the overlap is most of the cost.
These are the steps across two seams that the whole image does not have, in 255ths of the displayed value, at 700 x 400 x 8. Neighbouring pixels differ by 5 on average.

| Overlap | `waterfront`: mean, worst | `street`: mean, worst | Work, with blocks of 160 |
|---|---|---|---|
| 32 | 0.17, 1.8 | 0.36, 7.6 | 2.0 |
| 32, and 16 more mirrored | 0.17, 2.2 | 0.33, 14.0 | 2.6 |
| 48 | 0.09, 0.9 | 0.18, 5.5 | 2.6 |
| 64 | 0.05, 0.7 | 0.04, 0.8 | 3.2 |
| 64, with the guides filtered to 32 | 0.11, 1.3 | 0.12, 4.1 | 2.4 |
| 64, with the guides filtered to 48 | 0.07, 0.8 | 0.06, 0.9 | 2.8 |

A script made the table, with the library alone. The first guess was 32, which would have shown in the street. The second was 64, but at two samples a pixel its worst step was 2.2. **With 80, and the guides
filtered to 64, that is 0.5,** for 3.5 times the work. The library also
chooses an exposure from the image that it is given, so the client works one out from 64 tiles for all the blocks.

## Who decides

The leader could have scheduled the blocks, and the keepers saved the layer. That needs new records and states, for a result that takes a second to make again. With the client in charge a lost worker,
gateway or leader is one more request, and `ferry wait --denoise` works on any finished job. The price is that a second client denoises again, and that artists' shares do not count this work.

A block's answer is whole tiles of the file, with every channel. The client would otherwise inflate and deflate 460 MB.

A process for each block costs its start. In the worker's own process the library's 50 MB of weights would stay resident, and an image that crashed it would go round the farm.

## Roofline

At `wide`, 336 blocks of 320 x 320 pixels with their overlap run at once, for 1 s at the speed above. Sixteen samples take about 3 s, and some 370 MB of tiles must then reach the client, which is 0.3 s at
10 Gbit/s. So the floor is about 4.3 s, and 5.3 s on cores that denoise half as fast. These are estimates. A farm with fewer than three times the client's cores is slower than the client alone.

## On real machines

On [400 workers](wide-runs.md) denoising took 6 s, against the 1.3 s above. A block took 2.3 to 3.7 s on a machine whose eight cores all denoised, nearly all of it in the library's convolutions. Sixteen lanes then fetched
the 330 MB in 3.4 s, since a block waits for many round trips of a busy machine. Forty-eight took 2 s.

The library has networks of three sizes. These are the errors of 16 denoised samples against 256 plain ones, as the mean square of the displayed value, in crops of 256 x 144. The time is that of a block on one busy machine.

| The colour's network, and the guides' | `waterfront` | `street` | `market` | Kitchen | Seconds |
|---|---|---|---|---|---|
| Large, large | 45.2 | 140 | 30.6 | 178 | 1.4 to 1.9 |
| **Large, middle** | 45.5 | 140 | 30.7 | 178 | 0.9 to 1.1 |
| Middle, middle | 47.8 | 146 | 33.2 | 178 | 0.7 |
| Small, small | 51.4 | 144 | 36.0 | 179 | 0.65 |

The middle one for the colour would save a further 0.6 s of a frame, for up to 8% more error, and was not taken. To fetch the plain layers during the frame, and only `denoised` after it, might save a second, but the client would then
compress every tile again. That was not built.

## Pieces in place of whole tiles

A lighting department's trial found three faults in that design. A block's answer had every channel and a limit of 4 MB, so a frame of 62 channels had blocks of 96 pixels, which are seven times the work of the image. Every fetch did it all again.
And nothing at all was fetched until the last block of the frame was denoised. So the design that was set aside above was built.

- A block's answer has only the denoised channels, and comes in pages. Its size no longer depends on the image's other layers.
- The client fetches the plain tiles during the frame, and keeps them on its disk. The price is that it inflates and deflates every tile once.
- Since the client now opens the tiles, it can fade neighbouring blocks into each other over 32 pixels. That hides their different exposures, so each block chooses its own, and needs no tile from elsewhere in the frame.
- That lets a block begin as soon as its own tiles are final. Blocks wait until four tiles are left for each denoiser, because the cores are busy until then, and a denoiser's 208 MB would evict regions that the frame needs.
- Workers keep results in the bake's kind of disk cache. Recording them would need states, copies and repairs, for what a second makes again. A change in the set of workers that are up moves the blocks, and loses the cache.

These are the errors of 8 denoised samples against 96 plain ones, at 640 x 320, as the mean square of the displayed value. A script made them with the library alone, on a busy machine.

| | `waterfront` | `street` | µs a pixel |
|---|---|---|---|
| The whole image | 36.61 | 55.57 | 19 |
| Blocks of 160 with 32 of overlap, faded, with one exposure | 36.61 | 55.67 | |
| The same, each with its own exposure | 36.61 | 55.71 | |
| The whole image, in one pass of the middle network: a draft | 38.72 | 56.80 | 4.6 |
| The same with the small network | 40.52 | 58.42 | 2.3 |

**Wrong guess:** that fading would make 32 pixels of overlap enough. It adds nothing to the error, and is two thirds of the work. But the tests hold every pixel at a border to within two levels of 255 of what the whole image has, and at one or two samples it misses that.
These are the worst steps, in the harbor at two samples and at a triangle's edge at one:

| Overlap of the colour, and of the guides | Harbor | Triangle | Work, with blocks of 160 |
|---|---|---|---|
| 32, 32 | 2.6 | 7.6 | 2.0 |
| 64, 32 | 1.9 | 5.3 | 2.6 |
| 32, 64 | 2.5 | 0.8 | 2.6 |
| **48, 64** | 1.3 | 1.0 | 2.9 |
| 80, 64, with no fade, as before | | | 3.6 |

So only a draft has 32.

### What it gained

`bench/denoising.py --workers 4 --resolution 896x448` ran three times for each build, in turn, on a machine with a load of 60 to 90, so the CPU times are the ones to trust. Each cell has the range before, and then after.

| | Denoisers' CPU s | The same, for a second fetch | Seconds from the last sample to the file | The client's CPU s |
|---|---|---|---|---|
| 11 channels | 15 to 17; 13 to 14 | 15 to 16; 0 | 6.0 to 6.9; 5.0 to 5.5 | 0.2 to 0.3; 0.6 to 0.7 |
| The same as a draft | 3 | 0 | 1.8 to 2.2 | 0.6 to 0.7 |
| About 60 channels | 45 to 47; 14 | 47 to 49; 0 | 16.4 to 17.9; 5.8 to 6.4 | 0.5 to 0.6; 1.6 to 1.7 |

Seven denoised light groups took that last frame from 14 CPU seconds to 51. A denoiser with them peaked at 175 MB.

**The aim of 6 s for a denoised 4K frame of 16 samples on 400 workers was not measured.** There a block of the full quality has four fifths of the work that it had, and most of the 2 s of fetching now overlaps the frame and the blocks.
That leaves an estimated 2 s after the last ray, so the full quality probably misses the aim. A draft's block has an eighth of the work. Beginning early gains only in a frame's tail, since a block needs 81 tiles from many keepers, and it was not measured by itself.

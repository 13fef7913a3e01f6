# The light cache

**Topic:** Shading and lights. **Question:** How does an interior get clean several times sooner, with equal bits on any farm? **Answer:** Paths end in a table that an ordinary film of one sample trains. **Key number:** A clean `market` 3.1 times sooner at 1920 x 1080, against an aim of 8

**Decision:** `light_cache` is an option of a shot, and is off by default. **Date:** 2027-01-10. **Status:** in use. The farm's side is in [job-stages](job-stages.md).

## The problem

Light that has scattered twice or more is over 90% of the variance in the kitchen and `market`, and most of their rays. The caster is near Embree's speed, and adaptive sampling, guiding and roulette each gained about 1.1 in
earlier studies. A prototype that ended paths in a cache gained 14 to 16 there, by the mean error alone. It summed in shared memory, had no groups or links, took two rounds, and blotched fur.

## The design

**One pixel of the training is one path.** A path's shadow rays and later bounces finish on any worker, in any order, and they already know how to bring light to a pixel. So the training is a shot of one sample. Its pixel has the cell's
key and the path's weight in the place of alpha, and only the light from beyond the cut. Light from before the cut is never launched, so shadow rays gain nothing, and a path gains one bit. Credit, results, tile states and the clamp did not change.
A film part would have needed the key in every ray.

**The fold is by block.** Keys begin with a hash of a block of 8 x 8 x 8 cells. Everything that looks at more than one cell stays within a block, so any range of keys can be settled alone, in bounded memory.

**A sparse cell gives its paths to its parent, and only a sparse one does.** The prototype trained a coarse cell with all its paths, and so lit sparse, dark places with the light of their well-trained neighbours. Here each cell is
trained by the paths that will end in it.

**The training's size follows the resolution.** One fixed size either makes a small frame many times later, or denies it a cache. A size that followed the samples would make most refinements start afresh. So only one thing depends
on the samples: whether the frame is a draft. A refinement that crosses that line starts afresh, and loses less than twelve trainings' worth of paths. Making the first samples of every frame plain would avoid that, but by estimate four such samples more than halve the gain.

**Layers only divide the light.** A cell has its whole light, and a share for each group, and for glows if an expression tells them from lights. The parts are rounded so that they add up exactly, and the beauty has the same bits with any layers.
An expression that looks past the cut is found in the automaton, and refused. Tracing it in full would have made the beauty depend on the layers.

**Odds are learned for the random number, and not for the lights.** A quarter of the training's paths only sample a light at their first surface. Their light is summed by which twelfth of its range the choosing number fell in.
The frame then warps that number. This needs one round, knows nothing of the light tree, and so also learns its upper levels. MIS keeps the usual odds on both sides, so no ray's record depends on the table, and kept trails stay good.

## Each change by itself

These are from 32 patches of 32 x 32 pixels of a 1920 x 1080 frame, with one seed at 16 samples, against two references of 192. The error is the mean of (x - b)(x - c) in displayed levels, and "blocks" is its 95th percentile.
A plain frame of 64 samples has an error of 135 in the kitchen, 17.4 in `market` and 32.4 in `street`. A cell's side is S over the root of the training's paths, times its distance.

| Change | Scene | Before | After | Kept |
|---|---|---|---|---|
| Barring cells that a wall runs through, at first | Kitchen | Error 137, 3.50 rays | 159, 3.63 | |
| S from 45 to 22 | Kitchen | 156, 3.56 | 142, 3.32 | 24 |
| The same | `market` | Worst patch 5.2% off | 3.7% | |
| Doubting a dark side that has few paths | `market` | 12% of lookups barred, mean +0.8%, worst patch 3.7% | 0.5%, +0.1%, 1.8% | In another form: see below |
| Cutting after glossy bounces, by their density | Kitchen | Error 159, 3.63 rays | 156, 3.56 | Yes |
| Learned odds | `street` | Error 91, blocks 235 | 62, 72 | Yes |
| The same | `market` | 25.1, 58 | 26.1, 60 | |
| The same | Kitchen | 131, 395 | 143, 387 | |
| Cells of odds half as wide | `street` | 62, 72 | 64, 86 | No |
| 32 paths in a cell, for 8 | `market` | 26.1, mean +0.1% | 25.1, +0.6% | No |
| Cutting rays of a quarter of a cell, with 4 paths in a cell | Kitchen | Worst patch 3.6% | 25% | No |
| Cutting at mirrors too | Kitchen | 132, blocks 376 | 126, 338 | No: it would blur their caustics |

These trials were switches on the code that is kept, and have no commits of their own.

### Thin walls

The two sides of a wall have different keys, but the floor under it has one. So such a cell is barred, and paths go on from it. These are the shares of a lit room's light that reached a sealed one,
with the wall along an axis, at 30 degrees, and at 12 degrees with a sixteenth of the training.

| Rule | Leak, in millionths | The kitchen's error |
|---|---|---|
| Two faces lie back to back in the cell, and one is four times as bright. The dark one is doubted, as if two bright paths were among its own | 1,030, 680, 2,600 | 143 |
| In place of that doubt, a few dark paths need a far higher contrast. And a path goes on if it comes from a place that is 256 times darker than its cell | 160, 260, 360 | 153 |
| The same, or if it comes from a barred cell | 140, 210, 260 | 180 |
| The same, or from an untrained one, which cast 5.4 rays a path for 3.1 | 0, 0, 17 | |
| That higher contrast with no rule for where a path comes from. And a cell is barred if its own surface goes black beside it. The kept rule grew from this | 0, 80, 120 | 152 |

Those rules [still leaked](bugs/light-cache-leaks-at-a-slanting-wall.md), and the last of them [brightened the flat](bugs/light-cache-brightens-past-barred-cells.md).

**Late paths.** A white room that was seen through a tank of glass was 7% too bright, since those paths had fewer bounces left than the paths that trained their cells. Paths that have spent two bounces without being diffused now have cells of their own.
Doing so for every path of three bounces took `market` from 3.2 to 3.6 rays a path.

**`deep`.** A pixel sees hundreds of cells of surfaces, but only the few deep cells that lie behind it. Each path therefore takes a random step of up to one cell, in the training and the frame alike. At 960 x 540, with 16 samples:

| Paths in a deep cell | Training | `fur`: worst patch, flicker | `cloud`: worst patch, denoised error |
|---|---|---|---|
| 512 | 262,144 | 4.5%, 1.22 | |
| 4,096 for `fur`, 2,048 for `cloud` | 262,144 | 7.4%, 0.93 | 35%, 32 |
| 2,048, in cells twice as wide | 262,144 | 30%, 0.67 | |
| 64 for `fur`, 128 for `cloud` | 524,288 | 4.0%, 0.94 | 4.3%, 2.3 |
| 32, with the direction in the key | 524,288 | | 10%, 7.7 |

Cutting later, at the seventh fibre or the 21st collision, cost 1.4 to 1.6 times the time and nearly twice the variance.

## The result

**The aims were missed, and the benchmark was not run as it is meant to be.** No quiet machine was free. These are from a busy one, where times move by a quarter, at 1920 x 1080 with a harbor of 300 MB:

    bench/time_to_clean.py CASE --resolution 1920x1080 --patches 32 --side 32 --reference 192

The patches are those that the rules were tuned to. Such small ones have noise of their own, which counts against the limit on a patch's mean. That limit decided the kitchen and `market`.

| Case | Rays a path | Raw: clean at, times sooner | Denoised | Mean | Aim, raw and denoised |
|---|---|---|---|---|---|
| Kitchen | 6.8 to 3.4 | 48 samples, 2.0 | 48, 1.8 | -0.2% | 8, 3 |
| `market` | 10.5 to 3.3 | 56, 3.1 | Never: a patch is 3.3% off | +0.6% | 8, 3 |
| The flat | 7.9 to 4.7 | Never: a patch is 12% off | Never | +2.5% | No loss |
| *Before the last change to barring:* | | | | | |
| `street` | 5.7 to 3.5 | 40, 2.5 | 70, 1.4 | +0.8% | 3 |
| Coffee | 3.6: the table is empty | The plain frame, after a training of 1% of its time | | | No loss |
| The hall, not tuned to | 8.7 to 2.9 | 24, 6.4 | Never: 4% more error | +0.2% | No loss |
| The Cornell box, not tuned to | 3.5 to 2.0 | 34, 2.8 | 40, 1.8 | +0.2% | No loss |

By the mean error alone, which the prototype used, `market` equals 64 plain samples at about 24, and the kitchen at about 19. `tavern`, `regatta`, `waterfront` and `dusk` were not run.
`deep` was run only as above: `fur` and `cloud` had about the mean error of 64 plain samples at 16, for a third of the time a path, with a patch 4% off. One denoised crop of `fur` showed no blocks.

The flat was 4.4% too dark at first, with a patch 24% off. A cell was barred if its own light was far above a black neighbour's, which removed the lucky cells and kept the others. Mending that used the flat,
so it no longer counts as untuned. It is [now too bright](bugs/light-cache-brightens-past-barred-cells.md).

Trusting a black wall only from four paths on gave `market` 4.5 and 2.7, within every limit, but leaked 120 and 370 millionths. The rule that is kept also trusts one black path if its whole block agrees, and leaks 0, 80 and 170.

## Wrong guesses

- Blotches in fur were taken for the training's noise, to be cured by thousands of paths in a cell. The large cells that this needs blur far more. The random step already blends 27 cells.
- The fog was to dim a cut's weight, as it does in the frame. But a path that the fog takes on its way to a cut was then cut twice in one pixel, and a foggy room was 29% too bright. In the training the fog now takes the whole path or none of it.
- Learned odds were expected to gain 1.4 in `market`. They do find that a third of its shadow rays are wasted. But that figure was for whole paths, and with a cache the direct light is a small part of the noise. The probes also cost the cells a quarter of their paths.
- Barred cells were expected to cost only time. A path that goes on is cut later, in a cell that was trained with more bounces left, so they also brighten a white hall.

## What is left

- Run the benchmark at 4K, on a quiet machine and with a new `--draw`. Mend the brightening past barred cells first, since it may be what holds `market` at the limit on patches.
- After that limit, the 95th percentile of the blocks decides. It seems to be set by glossy surfaces and direct light, which the cache does not shorten. More shadow rays at the first surface, or odds that heed gloss, would come next.
- A firefly in the training lights a whole cell. Moving a cell's excess to its parent would need a second moment in each cell.
- The open leak, and `deep` has no rule for thin walls at all.
- Flicker was measured between seeds, and over eight positions of a camera in a small room. No animation of a character was rendered.
- Nothing here was timed on a farm.

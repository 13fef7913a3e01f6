# The light cache

**Topic:** Shading and lights. **Question:** How does an interior get clean several times sooner, with equal bits on any farm? **Answer:** Paths end in a table that an ordinary film of one sample trains. **Key number:** A clean 4K atrium 5.4 times sooner, and the kitchen 2.4 against an aim of 8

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

So the rules about black went, and only the first row's rule is left. Beside it there is now a bound that needs no knowledge of walls. The training's pixels are summed in patches of 16 x 16, which gives the true bounced light
about each pixel of the frame. A path goes on if the cells beside its own are over 16 times as bright as the darkest of the nine patches about its pixel. At most a sixteenth of an even place's paths can do so.
The table has the worst excess in the dim one of two rooms, over contrasts of up to 200, with 262,144 paths. It also has the kitchen's error at 4K with 16 samples, and the error of a dark nook there.

| Rule | Dim room | Kitchen | Nook |
|---|---|---|---|
| The rules about black | 19% | 118 | -10% |
| None of them, and a bound of 256 on the cell's own light | 17% | | |
| A bound of 32 on that | 2.2% | 116 | -20% |
| 32 on the light of its neighbours | 5.5% | 117 | -11% |
| With barred neighbours counted, and a lone cell judged by itself | 4.4% | | |
| **The same at 16** | 3.1% | 122 | -11% |

A rule must not read the light of the cell that it bars. Such a rule keeps the lucky or the unlucky cells, and so has a bias in one direction. Even the table's last row did so for lone cells and for very bright ones,
which [halved the light of a room that is lit under its door](bugs/light-cache-darkens-a-room-lit-through-a-gap.md). The bound now never does.

These were considered and not built. A short ray from each cut to the middle of its cell would be exact, but is a fourth ray for a path of three. Putting the brightness of the path's patch in the key needs no second round,
but a patch that shows both rooms then mixes them as before.

A path that goes on from a barred or missing cell still gains a bounce at its next cut. Tracing such paths to their ends took `market`'s mean from +0.2% to 0.0%, and its worst patch from 2.1% to 1.3%.
But it cost 8% more rays and 8% more variance, and a ray's record would depend on the table. It was not kept at first, and [now is](#where-a-cells-paths-came-from).

### Where a cell's paths came from

The bound on the neighbours' light [still leaked](bugs/light-cache-leaks-faintly-behind-a-pleated-wall.md). It is replaced by one on a cell's *surroundings*: the mean light of the pixels beside those of its paths.
That made a second fault plain: a path that goes on [gains a bounce](bugs/light-cache-gives-a-path-a-further-bounce.md). Each row below adds one change to the row above.
The door is the excess in the room that is lit through a gap of 2 cm, over 30 seeds, to within 2%, though all rows share their noise. The others are from the command of [the result](#the-result), with `--counts 16 28 48`, in CPU time on a busy machine.
Timings of one build differed by up to a tenth.

| Rule | Leaks, of 7 rooms | Door | Kitchen at 16: worst patch, times sooner | `market` at 28: the same | `tavern` at 48: the same |
|---|---|---|---|---|---|
| The neighbours' light | 3 | +2.6% | 9.7%, 7.4 | 3.6%, 6.9 | 8.1%, 2.0 |
| The surroundings | 0 | +6.2% | 4.9%, 7.0 | 3.6%, 7.1 | 6.9%, 1.9 |
| A path that the bound turns away is traced to its end | 0 | -0.8% | 4.9%, 7.0 | 3.6%, 7.0 | |
| So is one whose cell is barred | 0 | -1.0% | | 3.7%, 6.9 | |
| **So is one that has no cell** | 0 | -1.0% | 5.9%, 6.6 to 7.3 | 2.6%, 6.3 to 6.8 | 6.9%, 1.8 |

The kitchen's limit is 5.7% here, since a plain frame is that far off, so its nook is at the noise in the last four rows. `tavern` did not follow the last change, so its patch has another cause, which is probably the training's noise.
The last row was chosen because it leaves no path with a wrong count of bounces, though the third is faster. These compare the first row with the last on patches that no rule was chosen by, with
`--resolution 1920x1080 --draw 11 --side 32 --patches 32 --reference 192 --counts 16 20 24 28 32 40 48`.

| Case | Rays a path | Before: clean at, times sooner | After |
|---|---|---|---|
| The atrium | 3.0 to 3.0 | 20, 5.3 | 20, 5.2 |
| The hall | 2.9 to 3.1 | Never: a patch is 3.2% off | 24, 6.5 |
| `street` | 3.3 to 3.4 | Never: a patch is 3.5% off | 28, 3.2 |
| The flat | 2.9 to 3.1 | 28, 3.8 | 40, 2.5 |
| `market` | 3.3 to 3.6 | 32, 6.0 | 40, 4.5 |

With `deep`, a path of `fur` casts 8% more rays, and one of `cloud` 1% more.

A bound of 8 or 4 in place of 16 took the worst dim room from 1.4% to 0.8% or 1.3%, for up to 6% or 17% more rays there. Surroundings from a path's whole patch were considered and not built:
a patch that shows both rooms would mark about half of the dark room's cells.

### Wider cells for longer rays

Of the cached kitchen's variance, half is the light of the first cut, a quarter is from vertices at which the path went on, 18% is direct light, and the rest is from later cuts. So a ray was made to look first in the widest cell that is
four sides away. That design is commit 4fd9328c, which the next commit takes out. These are from a quiet machine, at 4K with 48 patches of 64 x 64, one seed, 16 samples, and a harbor of 300 MB.
Each figure is the error, the blocks, and the worst patch beyond the noise. The patch is at 32 samples in the kitchen, and 48 in `market`.

| | Kitchen | `market` |
|---|---|---|
| A plain frame of 64 samples | 126, 262, 2.3% | 17.9, 30.3, 0.2% |
| Cells as they are kept, with a bound of 256 | 118, 329, 10.7% | 22.5, 57.8, 2.0% |
| A second rough bounce is cut however short it is, and a short ray may use a coarse cell | 114, 306, 10.9% | 22.7, 61.8, 2.4% |
| And wider cells, eight sides away | 100, 302, 7.9% | 20.4, 58.5, 2.1% |
| And mirrors are cut. **Each row below changes one thing from this** | 97, 290, 8.0% | 20.4, 58.5, 2.1% |
| Rays of half a side are cut, and cells are four sides away | 92, 280, 6.6% | 19.7, 56.8, 1.7% |
| No rule for walls | 91, 271, 7.3% | 20.3, 58.4, 1.9% |
| Any two faces back to back bar a cell | 109, 322, 7.0% | 25.0, 62.1, 4.6% |
| Twice the training | 93, 274, 5.1% | 19.2, 50.6, 1.6% |
| Half the training | 100, 308, 4.3% | 22.4, 62.0, 1.7% |
| Cells half as wide | 98, 299, 6.7% | 21.7, 54.4, 3.1% |
| No albedo in the weight | 97, 287, 8.6% | 19.5, 56.5, 2.0% |
| No learned odds | 95, 298, 8.1% | 20.3, 56.6, 2.1% |

No row brings the kitchen's patch within 3%, or `market`'s blocks near what 24 samples would need. Wider cells spread a leak farther: the dim room was 11% too bright, where it was 2.2% without them.
Cutting short second bounces raised the denoised error by half in both scenes.

### Other rules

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

These figures are from before [the last two changes](#where-a-cells-paths-came-from).

**Of the aims above no loss, only `cloud`'s is met.** These are at 4K, on a busy machine, with a harbor of 300 MB and patches that no rule was tuned to. They are from commit 34b67817, before the last change to the bound:

    bench/time_to_clean.py CASE --draw 7 --side 32 --reference 256

| Case | Rays a path | Raw: clean at, times sooner | The same but for one patch | Denoised | Aim, raw and denoised |
|---|---|---|---|---|---|
| Kitchen | 6.7 to 3.0 | 48 samples, 2.4 | 16, 6.9, with a patch 9.7% off | 40, 2.5 | 8, 3 |
| The flat | 7.6 to 3.0 | Never: a patch is 11% off, and a plain frame's 7.5% | 32, 3.1 | Never: 10% | No loss |
| The Cornell box, not tuned to | 3.1 to 1.9 | 32, 3.0 | | 16, 2.6 | No loss |
| The atrium, not tuned to | 7.6 to 3.0 | 20, 5.4 | | 48, 2.0 | No loss |

These are from the same command at commit 7bfecfba. The six cases ran side by side on a machine of 32 cores that had no other work. `fur` and `cloud` had `--resolution 1920x1080 --patches 24 --reference 128`.

| Case | Rays a path | Raw: clean at, times sooner | The same but for one patch | Denoised | Aim, raw and denoised |
|---|---|---|---|---|---|
| `market` | 10.5 to 3.1 | Never: a patch is 3.4% off | 28, 7.2 | Never, by that patch. Else 64, 3.0 | 8, 3 |
| `street` | 5.3 to 3.0 | Never: a patch is 4.4% off | 40, 2.6 | Never: 17% more error | 3 |
| `tavern` | 9.2 to 5.1 | Never: a flicker of 1.17 against 1.02. At 64 it is 1.7 | | Never: a patch is 6% off | 3 |
| The hall, not tuned to | 8.8 to 2.7 | 24, 6.7 | | Never: 1% more error | No loss |
| `cloud`, `deep` | 48 to 10 | 16, 13 | | 20, 9.7 | 3 |
| `fur`, `deep` | 25 to 7.2 | Never: a patch is 4.2% off, and the flicker is 1.04. At 64 it is 3.5, with a quarter of the error | | Never | 3 |

At that commit the kitchen, on the busy machine, was clean at the same counts, and its gains were 2.7, 7.6 and 2.6.

**Why.** The limit on a patch's mean decides the kitchen. A dark nook is lit by the few cells about it, and those have some thousands of paths, which is under half a sample for each of its pixels. Their light has a long tail.
So the nook is 5 to 11% off however many samples the frame has, and no row of the trials above mends that. One dark patch of `tavern`'s ceiling was 24% and 7% too bright with two seeds.
The same limit decided `market` and `street`, where the cause was a gained bounce. But for it, `market` is clean at 28 samples, and a gain of 8 would need 24. A cached path also costs 0.3 of a plain one there, and 0.55 in the kitchen, since it keeps the camera's ray, the film and the first shading.

**Beside Cycles 4.5,** with its light tree off, in the kitchen at 512 x 288. The variance is that of displayed levels between two seeds, so it has the training's noise but not the cache's bias. Times are CPU seconds on a busy machine, less loading.

| | Samples | Seconds | Variance | Times sooner, by their product |
|---|---|---|---|---|
| Cycles | 64 | 78 | 167 | |
| Ferry | 64 | 68 | 148 | 1.3 |
| With the cache, and its training | 24 | 17 | 124 | 6.2, against an aim of 8 |

**The pictures.** Denoised crops of the kitchen's table at 4K, and of `fur` with `deep` at 720p, show no cell's edge and no block beside plain ones.

**Before the rules about black were removed,** at 1920 x 1080 and with the patches that the rules were tuned to, the raw gains were 2.0 in the kitchen, 3.1 in `market`, 2.5 in `street` and 6.4 in the hall. The flat was never clean.
Coffee had an empty table, after a training of 1% of its time.

The flat was 4.4% too dark at first, with a patch 24% off. A cell was barred if its own light was far above a black neighbour's, which removed the lucky cells and kept the others. Mending that used the flat,
so it no longer counts as untuned. It was [then too bright](bugs/light-cache-brightens-past-barred-cells.md).

## Wrong guesses

- Blotches in fur were taken for the training's noise, to be cured by thousands of paths in a cell. The large cells that this needs blur far more. The random step already blends 27 cells.
- The fog was to dim a cut's weight, as it does in the frame. But a path that the fog takes on its way to a cut was then cut twice in one pixel, and a foggy room was 29% too bright. In the training the fog now takes the whole path or none of it.
- Learned odds were expected to gain 1.4 in `market`. They do find that a third of its shadow rays are wasted. But that figure was for whole paths, and with a cache the direct light is a small part of the noise. The probes also cost the cells a quarter of their paths.
- The leak was taken for a matter of slanting walls and black rooms. A dim room beside a straight wall was far worse.
- Barred cells were expected to cost only time. A path that goes on is cut later, in a cell that was trained with more bounces left, so they also brighten a white hall.

## What is left

- The noise of dark nooks. A second round of training, whose paths end in the first round's table, would have about a quarter of the variance for half the cost. It needs one more stage on a farm.
- Half of the kitchen's variance is in which cell the first bounce hits. Guiding that bounce by the training would lower it, but a relit frame could then keep only the camera's hits.
- The benchmark has not been run with its default patches, references and harbor, nor `fur` and `cloud` at 4K. `regatta`, `waterfront` and `dusk` have not been run.
- Flicker was measured between seeds, and over eight positions of a camera in a small room. No animation of a character was rendered.

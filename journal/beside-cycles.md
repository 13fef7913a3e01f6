# Beside Cycles

**Topic:** Measurements. **Question:** How fast is the kernel beside Cycles? **Answer:** Faster on the kitchen, with less noise. **Key number:** 1.1 to 1.2 times the paths of Cycles 3.4, and 0.95 to 1.17 of 4.5 at its best setting

**Finding.** Ferry's kernel traces the kitchen faster than Cycles on the same cores, and with less noise. With every core busy it does 1.1 to 1.2 times
the paths of Cycles 3.4, where the aim was 1.4, and 0.95 to 1.17 times those of Cycles 4.5 [at its best setting](#cycles-45-without-its-light-tree).
**Date:** 2027-01-04. **Status:** current.

The first target was 150,000 paths/s/core on the kitchen at 8 bounces, on a core where Cycles does about
215,000. It is now to do as many as Cycles, with no more noise. bench/README.md has the method.

## Is it the same scene?

Blender reads no pbrt, so `bench/cycles_scene.py` rebuilds the scene. pbrt's coated diffuse has no
match in Cycles 3.4; it becomes a Principled material whose base is darkened as a coat would darken
it. At 17 bounces, Cycles' mean red, green and blue were each within 1.2% of the pbrt reference's. At
8, its mean luminance was 1.2378 and Ferry's 1.2364, and the pictures look alike but for the
lettering on the bread bin, a very steep bump map. The window dominates those means, so they say
less than the pictures do.

## Figures

1280 x 720, 32 samples less 4, 8 threads of a 32-core EPYC that was otherwise busy. Two equal Cycles
runs took 153 and 171 CPU seconds, so trust the speeds to about 10%.

| Commit | Ferry, paths/s/core | Cycles 3.4, same run | Ratio | Ferry's noise: median, RMS |
|---|---|---|---|---|
| First working render (22458ae) | 110,000 | 215,000 | 0.51 | 0.185, 0.339 |
| Tighter map boxes, and other changes (49e0977) | 130,000 | 191,000 | 0.68 | 0.181, 0.335 |

The target is a ratio of 0.70. Cycles' noise was 0.198 and 0.357. Between the two rows a ray's visits
to regions fell from 3.2 to 1.7; a path cast 6.6 rays, then 6.9.

With the work in [kernel-speed.md](kernel-speed.md), and an earlier roulette that was then undone (160e1bc),
 at 960 x 540 on 3 threads of a still
busier machine, Ferry did 168,700 paths/s/core and Cycles 168,000: a draw. Ferry's noise was 0.191
and 0.352, and Cycles' 0.198 and 0.358.

Then (9270383), at 1280 x 720 on 10 threads of a quiet machine, one run: Ferry 153,900
paths/s/core and Cycles 194,500, a ratio of 0.79. Ferry's noise was 0.181 and 0.335, and Cycles' 0.198
and 0.357.

## With many rays at once

With [many rays](many-rays-at-once.md) and [eight hits](eight-hits-at-once.md) at once
(8eff6fe), at 1280 x 720 on 16 cores of its own, one run: Ferry 210,500 and Cycles 191,700, a ratio of
1.10. At 960 x 540 on 6 threads of a busy machine it was 1.08. The noise was as before.

Six more runs (f85f8f0) show how much that varies. The first three
rows are `bench/cycles.py` at 1280 x 720, on 16 cores of their own while the other 16 were overloaded. In
the rest, both renderers ran at the same time, at 800 x 450 on 5 threads each, amid that load.

| | Ferry, paths/s/core | Cycles 3.4 | Ratio |
|---|---|---|---|
| In turn | 176,300 | 187,800 | 0.94 |
| | 208,000 | 189,400 | 1.10 |
| | 202,000 | 197,100 | 1.02 |
| Together | 203,200 | 197,300 | 1.03 |
| | 207,500 | 207,800 | 1.00 |
| | 216,600 | 212,900 | 1.02 |

Ferry's noise was 0.181 and 0.335, and Cycles' 0.198 and 0.357. So Ferry is a few percent ahead, by less
than the runs differ, and the worst run misses. Busy neighbours seem to cost Ferry more than
Cycles: amid the same load the old program (6e1ef7b) did 138,000 beside the new one's 215,000, where
9270383 had done 154,000 on a quiet machine.

On all 32 cores of an otherwise idle machine (912c52b), three runs in turn gave Ferry 176,600, 168,200 and
168,600, and Cycles 188,800, 183,400 and 182,700. That is 0.92 to 0.94, a miss. The noise was as before.

Two thirds of Ferry's time was then traversal: the map 24%, the leaves 14%, and the regions' nodes with
their prefetches 19%. Regions of 1 or 4 MB, in place of 256 KB, gain only 2%.

## Before the merged tree

`bench/cycles.py` at c7036df, after [huge pages](huge-pages.md), on all 32 cores of a machine that ran nothing else.

| Run | Ferry, paths/s/core | Cycles 3.4 | Ratio |
|---|---|---|---|
| 1 | 151,800 | 168,300 | **0.90** |
| 2 | 176,100 | 180,900 | **0.97** |
| 3 | 179,000 | 185,400 | **0.97** |

**With every core busy the target is still missed,** by 3% in the median run and 10% in the worst. Ferry has less noise at equal
samples: 0.181 and 0.335, against 0.198 and 0.357.

The kernel had become 1.11 times as fast on 16 threads, but here the median ratio rose only from 0.92 to 0.97. No new profile was
taken, so where the rest went is not known.

## With the merged tree

**2027-01-05.** The target is now 1.4 times Cycles 3.4. This is one run of `bench/cycles.py` with the [merged tree](merged-tree.md), at 960 x 540, on 8 threads
of a Zen 5 EPYC whose other cores were all busy with other work. Cycles 4.5 is the `bpy` wheel, with its default light tree.

| | Ferry | Cycles 3.4 | Cycles 4.5 |
|---|---|---|---|
| Paths/s/core | 300,300 | 190,000 | 119,400 |
| Ferry's over it | | **1.58** | **2.51** |
| Noise: median, RMS | 0.182, 0.336 | 0.198, 0.358 | 0.209, 0.367 |
| Mean luminance | 1.2363 | 1.2377 | 1.2347 |

That meets the target, but it is not the setting of the last table, and the machine is a newer one: on it 1b1c61a already did 1.21 to 1.24 times Cycles 3.4.
On all 32 cores of a quiet machine the kitchen became 1.39 to 1.55 times as fast as at 1b1c61a. Applied to the last table's 0.90 to 0.97, that would be
1.25 to 1.50 times Cycles 3.4. Cycles itself was not run there.

## With the merged tree, and every core busy

`bench/cycles.py` at e288e14, at 1280 x 720, three times on all 32 cores of a machine that ran nothing else.

| Run | Ferry, paths/s/core | Cycles 3.4 | Ratio | Cycles 4.5 | Ratio |
|---|---|---|---|---|---|
| 1 | 229,200 | 174,800 | **1.31** | 109,900 | 2.09 |
| 2 | 234,200 | 182,200 | **1.29** | 106,400 | 2.20 |
| 3 | 250,300 | 193,200 | **1.30** | 111,600 | 2.24 |

**The target of 1.4 is missed in this setting,** so the 1.58 above flattered Ferry. Its noise was 0.181 and 0.335, against 0.198 and 0.357 for Cycles 3.4, and
0.209 and 0.366 for 4.5. Ferry again loses more than Cycles does when every core is busy. No profile was taken on that machine.

## At 63457013, on a quiet machine

**2027-01-08.** `bench/cycles.py` as in the last table, on an AMD EPYC of 32 cores that ran nothing else. A time limit cut the third run short.

| Run | Ferry, paths/s/core | Cycles 3.4 | Ratio | Cycles 4.5 | Ratio |
|---|---|---|---|---|---|
| 1 | 190,900 | 165,300 | **1.16** | 106,000 | 1.80 |
| 2 | 164,800 | 154,000 | **1.07** | 104,900 | 1.57 |

**That is further from 1.4 than e288e14 was.** The noise is unchanged. e288e14 was not run on this machine. [One tree](one-tree.md) cost the kitchen a tenth, which would explain much of it,
and [the work since 102263c7](cost-of-a-path.md#whole-paths-on-a-quiet-machine) gains it nothing that shows.

The same machine ran `bench/equal_noise.py --threads 4` for two builds by turns, three times each. The five subjects ran at the same time.

| Subject, `--size`, `--spp` | Time for equal noise over Cycles 4.5's: 102263c7 | 63457013 | Ferry's µs a path: 102263c7 | 63457013 | Relative variance: 102263c7, 63457013, Cycles |
|---|---|---|---|---|---|
| `cloud`, 48, 64 | 0.29, 0.33, 0.34 | 0.19, 0.17, 0.20 | 34.3, 39.1, 40.6 | 27.1, 28.0, 33.6 | 6.23, 4.68, 3.09 |
| `skin`, 160, 128 | 0.77, 0.80, 0.83 | 0.45, 0.48, 0.43 | 3.38, 3.76, 3.51 | 3.77, 4.13, 4.32 | 0.70, 0.34, 0.54 |
| `brown_fur`, 160, 32 | 0.51, 0.57, 0.62 | **0.62, 0.61, 0.66** | 10.6, 10.5, 11.2 | 12.2, 12.3, 14.3 | 2.28, 2.08, 1.96 |
| `pale_fur`, 160, 16 | 0.51, 0.60, 0.46 | **0.56, 0.60, 0.63** | 30.8, 31.7, 29.3 | 36.1, 35.9, 41.2 | 4.49, 4.47, 4.32 |
| `motion`, 320, 64 | 2.80, 2.88, 2.78 | **1.05, 1.06, 1.01** | 1.92, 2.18, 2.02 | 1.86, 1.90, 2.21 | 0.110, 0.042, 0.037 |

**Fur and motion miss the aim of a half,** and `motion` still fails the bench, which allows 1. **A path in fur takes 16 to 17% longer than before,** by the medians, and every run of the new build was slower
than every run of the old. The cause is not known: no profile was taken.

## Cycles 4.5 without its light tree

**2027-01-10.** Every figure for 4.5 above is with its default light tree, which is a slow setting among a few lights. So the manual's "1.6 and 1.8 times" flattered Ferry.
These are Cycles' CPU times for an equal error over Ferry's, from a study of 98a71f27 with frames 192 or 256 pixels wide, 48 samples, two seeds and two threads.

| Cycles 4.5 with | Kitchen, two runs | Coffee | Cornell box |
|---|---|---|---|
| Its light tree | 1.88, 1.96 | 2.04 | 2.44 |
| **No light tree** | **1.32, 1.30** | **1.47** | **1.55** |
| The tree, and adaptive sampling | 1.90, 1.60 | 1.72 | 2.44 |
| The tree, and guiding | 2.73, 2.21 | 3.60 | 4.59 |

With the tree off, Ferry traced 1.15 to 1.17 times its paths a second. `bench/cycles.py` now runs 4.5 both ways. `bench/equal_noise.py` still leaves the tree on.

This is one run of it after [the cheaper paths](cheaper-paths.md), at 320 x 180 x 68 on two threads of a Zen 4 EPYC whose 32 cores had a load of 100.

| | Ferry | Cycles 3.4 | Cycles 4.5 | With its light tree |
|---|---|---|---|---|
| Paths/s/core | 130,200 | 138,200 | 137,200 | 94,200 |
| Ferry's over it | | 0.94 | **0.95** | 1.38 |
| Noise: median, RMS | 0.143, 0.269 | 0.155, 0.282 | 0.155, 0.285 | 0.162, 0.289 |

**On that machine Ferry traced fewer paths than either Cycles without a tree,** and reached an equal noise about 1.1 times sooner than 4.5. The aim was 1.7. Busy neighbours have cost Ferry more than Cycles before, and no quiet run was made.

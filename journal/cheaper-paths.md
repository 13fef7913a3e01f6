# A plain path on fifteen scenes

**Topic:** Measurements. **Question:** Is a plain path 1.25 times as fast, on all kinds of scene? **Answer:** No. Slivers, nests and fur have gained, and small scenes hardly at all. **Key number:** 1.13 by the geometric mean, with the same pixels

**Finding.** [Probing instances](probing-instances.md), [curves in the caster's rounds](curves-in-the-rounds.md), [slivers](slivers.md) and a cheaper test of the shot's lights make a path 1.13 times as fast. The aim was 1.25.
**Date:** 2027-01-10. **Status:** [ordinary-paths](ordinary-paths.md) has the later figures, against 0.2.0.

## Method

`bench/path_cost.py` has builds take turns on one thread, a tile of 16 x 8 x 64 paths at a time, from all over a 4K frame with 8 bounces. Each tile counts with its best of three CPU times, and the sums are compared by hash.
Both harbors are `--size 2GB`. Figures from the busy Zen 4 are by a prototype of it, whose top was fixed beforehand.

These are two runs against 20354d84 on a Zen 3 EPYC of 32 cores that ran nothing else, with all fifteen at once and 12 tiles each. The programs were not held to one core then.
**One scene's figure differs by up to 17% between the runs,** so only the means and the first rows say much.

| | µs a path before | Speed |
|---|---|---|
| `slivers` | 66 | 2.54, 2.62 |
| `grove` | 27 | 1.25, 1.23 |
| `fur` | 44 | 1.11, 1.15 |
| `regatta` | 19 | 1.13, 1.07 |
| `tavern` | 29 | 1.07, 1.11 |
| `cloud` | 44 | 1.04, 1.08 |
| `market` | 12.6 | 1.05, 1.15 |
| `waterfront` | 4.1 | 1.14, 1.03 |
| `street` | 6.8 | 1.00, 0.93 |
| Kitchen | 4.9 | 1.08, 1.08 |
| Coffee | 2.2 | 0.96, 1.08 |
| `cheap` | 1.5 | 1.02, 1.14 |
| `textures` | 3.3 | 0.96, 0.87 |
| `instances` | 23 | 1.12, 0.95 |
| `uneven` | 22 | 1.10, 1.00 |
| **Geometric mean** | | **1.13, 1.12** |

The three that may have lost were timed again on the busy Zen 4, with the programs held to one core. `textures` gave 0.97, `street` 1.01 and `cheap` 1.00, where a second copy of the old program gave 0.97, 1.03 and 1.01.
So they are no slower that can be measured, and no faster.

## The shot's lights

A shadow ray ends just short of its light, and so passes the light's edge test, which was the dearest step and came first. The distance now comes first. A shadow ray also walks the lights' tree in no order.
That took hitting the lights from 14.6 to 11% of coffee, and gave 1.06 there. In `street` it stayed at 8%, which is mostly the tree's nodes.

## Beside Embree

The same recorded rays were cast by turns by Ferry and by Embree 4.4.1, with its high-quality trees and single rays, on the quiet machine. Each is one run. Volumes and walks are left out, and cut-outs are opaque.
Embree has round linear curves with two keys, and a filter that lets a ray out of the fibre that it leaves. Its build has one level of instances, so the nests are multiplied out to 4.5 million, and moving instances stand at mid-shutter.
It then takes 5.0 GB for the production harbor, which Ferry holds in 1.9. The counts of hits agree within 0.5%.

| Ferry's speed over Embree's | `fur` | `regatta` | `tavern` | `grove` | `slivers` | `instances` | `uneven` | Coffee |
|---|---|---|---|---|---|---|---|---|
| 20354d84 | 1.02 | 0.88 | 0.81 | 0.63 | | | | |
| Now | **1.22** | **0.98** | **0.87** | **0.83** | **1.07** | 0.96 | 0.81 | 0.74 |
| Ferry's ns a ray now | 1,848 | 1,483 | 1,421 | 2,741 | 5,860 | 4,598 | 5,195 | 161 |

Embree's own time in `grove` differed by 19% between the two runs, and Ferry's fell by only 10%, so part of that column's gain is noise.

## What lost

None of these could be told from the noise, and none was committed.

| Geometric mean over the fifteen, against the build without it: two runs | |
|---|---|
| 40 rays at once in place of 64, to fit a first-level cache of 32 KB | 0.97, 0.98 |
| Prefetching a macrocell's look, with 32 rays tracked at once. In `cloud` alone | 1.01, 1.00 |

## What is left

- **Small scenes.** A ray of coffee takes only 3.2 nodes and 1.5 leaves, so a third of its cast is starting, ending and stepping. No instruction there has over 2% of a path.
- **Records.** Making casts and landings, and `advance`, are 8 to 15% of the cheap scenes. A landing is about 700 bytes. Keeping a wave in columns was not tried.
- **Volumes.** Tracking is 25% of `cloud`, and a quarter of that is waiting for bricks and voxels.
- **Ties.** A triangle that two regions share is hashed twice when a ray meets it in both, which is 2.6% of the kitchen.
- **The light tree** is 8% of `street`. Its roots and divisions cannot change without changing pixels.

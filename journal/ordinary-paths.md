# A cheaper path in ordinary views

**Topic:** Shading and lights. **Question:** What makes a path cheaper among textured triangles and many lights, where the profile is flat? **Answer:** Little: fewer waits for memory: for the wave's own records, and for the TLB. **Key number:** 1.02 to 1.07 times as fast in those views on a quiet machine, with the same pixels; over fifteen scenes, 1.12 times 0.2.0

**Decision.** A wave is shaded through 64 landings, and every pass over its records prefetches. The top and the regions' headers lie in huge pages. All rays meet the shot's lights through one screen. No pixel changes.
**Date:** 2027-01-10. **Status:** in use.

## The problem

On 400 workers [a warm frame has no idle core](wide-beside-the-release.md), and [the last changes to the kernel](cheaper-paths.md) gained nothing in the main job's views. These are shares of a path at 386401b2, in percent, from `perf` on a Zen 4 EPYC whose 32 cores
had a load of 30 to 90. It has no hardware counters. The shares also count loading the scene, so they add up to less than 100. The worker had the whole of a 600 MB harbor, and traced a new seed.

| | Kitchen | `waterfront` | `street` | `market` | `street` in a worker |
|---|---|---|---|---|---|
| The caster, with instances, cut-outs and ties | 38 | 41 | 28 | 41 | 35 |
| Making casts and landings, `advance`, and the two functions that write rays | 15 | 7 | 9 | 9 | 10 |
| Fetching and decoding triangles | 8 | 3 | 4 | 8 | 4 |
| Hitting the shot's lights | 3 | 0 | 5 | 2 | 6 |
| The light tree | 2 | 0 | 5 | 2 | 4 |
| Textures | 4 | 3 | 4 | 6 | 4 |
| The sampler | 1 | 0.4 | 0.5 | 0.5 | 0.5 |

Within those functions the samples lay on a few loads and stores, and not on the arithmetic.

- **A wave does not survive its own cast.** Its records were about 950 KB: 512 landings of 712 bytes, two lists of paths of 288, and casts of 136. The cast between two passes reads megabytes of tree. So to make one shadow ray's cast, some 50 instructions, took about 30 ns.
- **The first prefetch of a step was 15% of the caster** in `market`. A prefetch that misses the TLB [holds up all that follows it](leaner-steps.md#the-roofline), and only the regions' blobs were in huge pages.

## The changes

| | What it does |
|---|---|
| Ties | A large triangle is in several regions, and a ray that met two copies hashed both. Now only equal ids are hashed, and the last 128 hashes are remembered. |
| Light tree | A node that has fewer children than the packet has receivers is weighed with a receiver in each lane. |
| Landings | The shader sorts ends of 56 bytes, makes 64 landings at a time, and hands each batch to the tracer while it is in the cache. |
| Screen | Shadow rays, and the paths that follow a trail, are screened for the shot's lights by the wave. Eight rays cross the root at once. |
| Huge pages | With a cap of 1 GB or more, a reservation of 512 KB takes huge pages. The top is now one, and the regions' headers lie in a pool of them. |
| Prefetching | Each pass over a wave's records, and each append, asks for the eighth record ahead. |

These are the speeds of each over the build before it, by the method of [cheaper-paths](cheaper-paths.md). They are one run on a Zen 3 EPYC of 32 cores that ran nothing else, with eight scenes at once. One figure is good to about 2%.

| | `waterfront` | `street` | `market` | Kitchen | Coffee | `cheap` | `textures` | `cloud` | Mean |
|---|---|---|---|---|---|---|---|---|---|
| Ties (e379756c) | 1.00 | 1.00 | 0.97 | 1.02 | 0.99 | 1.00 | 0.97 | 1.01 | 1.00 |
| Light tree (d4e69faf) | 0.99 | 1.00 | 1.02 | 0.98 | 1.00 | 1.00 | 1.03 | 0.97 | 1.00 |
| Landings | 1.01 | 1.01 | 1.03 | 1.03 | 1.04 | 1.05 | 1.03 | 1.01 | **1.03** |
| Screen | 1.01 | 1.03 | 1.02 | 1.01 | 1.03 | 1.01 | 1.01 | 1.02 | **1.02** |
| Huge pages | 1.00 | 1.02 | 1.01 | 1.01 | 1.01 | 1.00 | 1.00 | 1.01 | 1.01 |
| Prefetching | 1.00 | 0.99 | 0.99 | 1.00 | 0.98 | 0.99 | 1.00 | 1.01 | 0.99 |

**The first two gain nothing that this can show.** By the kitchen's profile each spares about 0.3%. **Prefetching is a trade.** It loses up to 2% on the quiet machine, and on the overloaded one it gave 1.03 in the kitchen and 1.05 in `street`.
It was kept because a farm keeps every core busy, but it was not timed on a farm.

A worker's tracer ran `build/relight_gain` once on the quiet machine, with both builds sharing one core. Its control differed by up to 5%.

| Speed over 386401b2 | `waterfront` | `street` | `market` |
|---|---|---|---|
| A new view, twice | 1.04, 1.11 | 1.02, 1.05 | 1.00, 1.04 |
| Moved lights, twice | 1.11, 1.13 | 1.09, 1.09 | **0.89, 0.91** |
| Tinted lights, twice | 1.08, 1.03 | 1.10, 1.05 | 1.00, **0.89** |

The loss in `market` is not explained. On the busy machine its moved lights gave 1.38 and 1.02, and its tinted ones 0.98 and 0.97. It should be timed again.

## Fifteen scenes

These are three runs at fe511836 on the quiet machine, with all fifteen at once. The sums equalled those of 386401b2 in every scene, and so did the bits of 60 random scenes, and of 25 on a farm.

| | µs a path | Speed over 386401b2 | Over 0.2.0 (98a71f27) |
|---|---|---|---|
| `waterfront` | 4.3 | 1.03, 1.04, 1.05 | 1.03, 1.09, 1.05 |
| `street` | 5.0 | 1.05, 1.03, 1.02 | 1.05, 1.06, 1.02 |
| `market` | 9.6 | 1.05, 1.04, 1.04 | 1.03, 1.03, 1.02 |
| Kitchen | 3.8 | 1.05, 1.06, 1.06 | 1.04, 1.04, 1.02 |
| Coffee | 1.6 | 1.07, 1.07, 1.06 | 1.09, 1.10, 1.09 |
| `regatta` | 16 | 1.02, 1.09, 1.02 | 1.10, 1.13, 1.14 |
| `tavern` | 23 | 0.99, 1.01, 1.00 | 1.04, 1.07, 1.06 |
| `fur` | 38 | 0.99, 0.99, 1.00 | 1.12, 1.10, 1.09 |
| `cloud` | 39 | 1.02, 1.04, 1.00 | 1.04, 1.02, 1.05 |
| `grove` | 21 | 1.02, 1.03, 1.04 | 1.23, 1.25, 1.23 |
| `cheap` | 1.0 | 1.04, 1.05, 1.04 | 1.00, 1.00, 1.01 |
| `textures` | 2.6 | 1.04, 1.04, 1.03 | 1.01, 0.99, 0.99 |
| `instances` | 24 | 1.05, 1.06, 1.05 | 1.07, 1.04, 1.04 |
| `uneven` | 18 | 1.06, 1.06, 1.04 | 1.03, 1.03, 1.01 |
| `slivers` | 23 | 1.01, 1.04, 0.99 | 2.52, 2.52, 2.51 |
| **Geometric mean** | | **1.03, 1.04, 1.03** | **1.12, 1.13, 1.12** |

**The aim of 1.25 is missed.** No scene is slower than in 0.2.0 by more than the runs differ. The two columns put 386401b2 at 1.09 times 0.2.0, where [its own entry](cheaper-paths.md) had 1.13 against 20354d84.
So 386401b2 was 1 to 4% slower than 0.2.0 in `market`, the kitchen, `cheap`, `textures` and `uneven`. The cause was not sought.

**Beside Cycles,** one run of `bench/cycles.py` at 960 x 540 had all 32 cores of the quiet machine.

| | Ferry | Cycles 3.4 | Cycles 4.5 | With its light tree |
|---|---|---|---|---|
| Paths/s/core | 177,400 | 161,000 | 151,700 | 107,100 |
| Noise: median, RMS | 0.182, 0.336 | 0.198, 0.358 | 0.198, 0.359 | 0.209, 0.367 |

That is 1.17 times the paths of 4.5 at its best setting, and an equal noise 1.33 times sooner by the RMS, or 1.40 by the median. The aim was 1.7.

## The roofline

Instructions were counted by callgrind, with AVX2, over the first 49,000 paths of a frame, before the prefetching. The top is small then, so the caster's count is high. The limits are estimates.

| Instructions a path | Kitchen | `street` | What is left above the limit |
|---|---|---|---|
| The caster | 16,300 | 23,400 | A node is [within 1.6](leaner-steps.md#the-roofline) of what a core can issue. Only fewer steps would help. |
| Hitting the shot's lights | 1,100 | 4,700 | A ray of `street` opens several packed nodes, and over a third of a node's instructions decode it. |
| The light tree | 1,200 | 3,400 | Its arithmetic is fixed by the pixels. |
| Making casts and landings, and `advance` | 2,200 | 1,700 | To move the bytes that are used would take about a third. |
| Sampling lights and BSDFs, with the rays written lane by lane | 1,500 | 1,100 | Columns would spare perhaps half. |
| Fetching and decoding triangles | 2,000 | 1,400 | It is the price of [packed regions](packed-regions.md). |
| The sampler | 330 | 260 | Nothing that would show. |

**So a wave in columns was not built.** It would spare an estimated 2,200 of the kitchen's 30,000 instructions, or 7%, and every stage and the wire would have to change.

## What lost

These ran by turns on the busy machine, where two copies of one program differed by up to 2.5%. None was committed, since each is one constant or a setting of the C library.

| Speed | Kitchen | `waterfront` | `market` |
|---|---|---|---|
| 96 rays at once, in place of 64 | 0.99 | 1.03 | 1.00 |
| That, with waves of 1,024 paths; of 256 | 1.01; 0.97 | 0.99; 1.01 | 0.93; 0.98 |
| The whole heap in huge pages, over 386401b2 | 1.02 | 1.01 | 1.12, 1.13 |
| Only what is aligned to a cache line, such as the top; only the regions' headers | | | 1.05; 1.04 |
| The whole heap, over the top and the headers | 1.02 | 1.05 | 1.03 |

The whole heap cannot have them under a cap, since the system fills a freed part of a huge page again.

## Wrong guesses

- That the busy machine would show what a quiet one gains. By turns there, all the changes gave `street` 1.14, and all but the prefetching gave the kitchen 1.12. Its neighbours empty the caches, which flatters whatever spares a miss.
- That the landings alone would do. The stalls moved to the next pass that touched a record, until all of them prefetched.
- That the screen would make shadow rays cheaper in `street`. At first it passed each ray that ended just short of a sphere, which then walked the tree again, and `street` gained nothing.
- That the guard of relights had found a loss. It took one seed, and sixteen give 44 to 54% both before and after, with means of 49.9 and 49.8. It now takes four.

## What is left

- The changes to ties and to the light tree could go again, since they gain so little.
- Small scenes' casting, volumes, curves and nests were not worked on.
- Masks, prototypes' headers, regions under 64 KB and the sky's image are still on small pages.
- Where the system's huge pages are set to `always`, a worker on a kernel before 6.18 has to refuse them all. What that costs now was not measured.
- A shadow ray whose answer a trail has kept still meets the shot's lights by itself.
- Each new view takes fresh memory for its trails, which the kernel clears. That was 0.9% of a worker in `street`.

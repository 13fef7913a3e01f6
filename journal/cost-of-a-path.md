# The cost of a path, apart from casting

**Topic:** Shading and lights. **Question:** What is left when the profile of shading is flat? **Answer:** Waits for memory, copies of records, and work done a lane at a time. **Key number:** All but casting takes 0.65 to 0.74 of the time

**Decision.** A batch of 64 hits waits for memory together, and what was still done a lane at a time is done in lanes. A smooth sky gets few light samples. Shading is not built for AVX-512.
**Date:** 2027-01-08. **Status:** in use.

**The problem.** On 400 workers the caster had only 30% of a path's cycles, and nothing else over 2.5% ([wide-runs.md](wide-runs.md)).

**Method.** A worker's `BundleTracer` traced 40 scattered half tiles of a 4K frame at 16 samples, on a harbor of 2 GB and 20 M triangles that was all in memory. Programs took turns on one core of a busy
Zen 5 machine, a tile at a time. Each turn of 1,024 paths counts with the best of three times, less what it spent in `RayCaster::cast`. Two copies of one program differed by up to 2.5%.
Sums were compared by hash, and only the sky's grid and its odds changed them. clang gave the same.

## What won

| Time, each against the step before | Waterfront | Street | Market |
|---|---|---|---|
| A smooth sky is sampled through a coarser grid | 0.97 | | 0.96 |
| Surfaces and texels of 64 hits fetched together; footprints in lanes | 0.91 | | 0.87 |
| A packed triangle's four columns decoded at once | 0.95 | 0.97 | |
| gcc copies records 32 bytes at a time | 0.94 | 0.95 | |
| Not measured apart: no `rep stos`; camera rays and spheres in lanes; a wave screened for the shot's lights | 0.92 | 0.90 | |
| Rays built in place; the light tree's chain of roots cut in three | 1.00 | 0.96 | |
| The sky's lower odds, below | 0.98 | 1.04 | 1.05 |
| Texels and admitted light stored whole. Within the noise | 0.99 | | |
| **All, against 102263c7** | **0.70** | **0.74** | **0.71** |
| µs a path, before and after | 1.68, 1.18 | 3.05, 2.26 | 6.64, 4.73 |

`aerial` took 0.65. The aim was two thirds. The totals and the row of rays built in place also span other changes, such as the trails that relights follow. The two rows about gcc were measured with `-mmove-max=256 -mstore-max=256` and
`-mstringop-strategy=libcall`. Those are gcc's alone, and clang-tidy reads gcc's commands. `-mtune=icelake-server` was within 2% of them. Nothing was timed on Intel.

## Roofline

After the first two steps, a path of `waterfront` took roughly 12,000 instructions outside the caster, in 1.5 µs. That is 8 a nanosecond, so the code was no longer mostly waiting. The arithmetic in lanes, of surfaces, BSDFs, lights and the sampler,
is an estimated 3,000 of them, or 0.4 µs. The rest takes records apart and puts them together: 1,700 went on decoding triangles, and 2,500 on making and copying rays, casts and landings. To come near 0.4 µs, a wave would have to stay in columns from
the caster to the outbox. That was not tried. The street also walks the light tree and the lights' own BVH a ray at a time, which is over a third of its time.

## The sky's odds

Odds went by the root of each light's irradiance, so the sky took some two samples in five. But the next ray finds a smooth sky as well as a sample does, and half of an image's samples fall under the horizon.
Now only the share of a sky's light that lies above twice its mean brightness counts, and at least a 32nd. So a picture with a sun in it keeps most of its odds. In fog nothing changes, nor for a sky that rays cannot find.

Variances are of the displayed value, between two seeds, at 32 samples and about 15,000 pixels. The last three columns are from a prototype that scaled the sky by 0.03.

| After over before | Waterfront | Aerial | Street | Market | Dusk | Cloud | Fur | Sun dimmed to 2%, or under the ground |
|---|---|---|---|---|---|---|---|---|
| Variance | 0.89 | 0.79 | 0.83 | 0.80 | 0.95 | 0.84 | 0.87 | **1.12 to 1.22** |
| Rays | 1.02 | 1.02 | 1.05 | 1.07 | 1.01 | 1.00 | 1.00 | 1.01 to 1.06 |
| A whole path's time | 1.00 | | 1.04 | 1.09 | | | | |

So it costs time at a fixed number of samples, and loses where the sky does nearly all the lighting beside another light. It was kept because most shots have a key light. To drop the sky's samples without giving them to another light was not tried.

## What lost

| Time | Waterfront | Street | |
|---|---|---|---|
| Everything built for AVX-512, two runs | 0.97, 0.98 | 1.03, 0.99 | The same bits. It is not worth a second copy of the shader |
| clang | 0.97 | 0.93 | Against gcc without the flags. Its caster took 1.06 to 1.08 |
| `-mtune=znver3` | 0.98 | 0.98 | |
| The whole heap in huge pages | 0.98 | 0.99 | The caster took 0.93 and 0.95 |
| Shading 110 landings at a time, so that they stay in the cache | 0.99 | 0.99 | |
| Prefetching each landing's results | 1.00 | | a2e63999 |
| Prefetching the sky's texels for a whole wave | 0.98 | | a2e63999 |

Link-time optimisation was not tried again: see [eight-hits-at-once.md](eight-hits-at-once.md).

## Wrong guesses

- That `find_local` waited for memory. Exact prefetches of each column changed nothing: it ran some 900 instructions a hit.
- That a batch's texel reads were independent. Those that lacked one page each read it from disk, which tripled the bytes until a guard caught it.

## Whole paths, on a quiet machine

An AMD EPYC of 32 cores that ran nothing else took 102263c7 and 63457013 by turns, three times each. Between them lie this work, the [fitted top](fitted-top.md), [beams](beams.md) and [leaner steps](leaner-steps.md),
so these are the gains of all together. The figure is `tracing_cpu_s` over `paths` from `ferry render --preload --threads 32 --resolution 960x540 --spp 16 --bounces 8 --stats FILE`. The harbor is 1 GB.

| µs a path | 102263c7 | 63457013 | Medians |
|---|---|---|---|
| `waterfront` | 8.84, 9.58, 9.14 | 7.47, 7.74, 8.04 | 0.85 |
| `market` | 19.4, 19.8, 18.1 | 14.7, 16.3, 16.6 | 0.84 |
| Kitchen | 6.17, 6.77, 6.25 | 5.59, 6.15, 6.28 | 0.98, less than the runs differ |

Each frame took only 1 to 6 s, and started with no top. [Fur became slower](beside-cycles.md#at-63457013-on-a-quiet-machine), and [tight workers](one-tree.md#tight-workers-on-a-quiet-machine) came no nearer to one process.

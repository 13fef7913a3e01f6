# The speed of the new seams and the farm's fixes, against the release

**Topic:** Measurements. **Question:** What did the new seams cost, and the farm's fixes gain? **Answer:** A local farm is faster than the release, and one process a little slower. **Key number:** 12 to 33% less time; 2% more

**Finding.** A local farm's frames take 12 to 33% less time than at 289be607. One process takes about 2% more, which is the whole of what the new seams were allowed.
**Date:** 2027-01-08. Nothing here ran on more than one machine.

## The farm

A quiet AMD machine of 32 cores ran 289be607 and a later commit by turns, three times each:

    /usr/bin/python3 bench/by_turns.py small --ferry BUILD --resolution 640x360 --spp 32 --source-spp 128 --source KITCHEN.pbrt ToyCar.gltf

That is 16 workers of one thread in memory cgroups, and a harbor of 2 GB. Each farm renders the rows in their order. Every image equalled its own build's in one process,
and no worker was killed. Every run is listed, in seconds.

| Workers of 192 MB | 289be607 | 6fdabb44 | Medians |
|---|---|---|---|
| Push | 13.70, 12.57, 14.42 | 13.67, 14.26, 14.45 | +4%, within the range |
| `waterfront`, cold | 9.56, 8.43, 9.43 | 6.87, 6.77, 7.04 | -27% |
| With new lights | 8.60, 7.33, 8.10 | 5.70, 5.77, 5.77 | -29% |
| Its messages | 54 to 57 K | 20 to 21 K | |
| `market`, first frame | 17.82, 16.32, 17.74 | 14.96, 15.06, 15.48 | -15% |

| Workers of 1 GB | 289be607 | 6fdabb44 | Medians |
|---|---|---|---|
| `waterfront`, cold | 6.88, 6.57, 6.70 | 5.65, 5.63, 5.87 | -16% |
| With new lights | 5.48, 5.06, 5.20 | 4.67, 4.51, 4.55 | -13% |
| `market`, first frame | 13.10, 12.76, 12.28 | 11.42, 11.19, 10.84 | -12% |

A second series had a home's adaptive window too, and a second frame of `market`. Its machine was faster, so compare columns, and not tables. It pushed once (11.2 and 11.1 s), and restarted the farm for each later run.

| Workers of 192 MB | 289be607 | aa857ad1 | Medians |
|---|---|---|---|
| `waterfront`, cold | 8.20, 7.86, 7.99 | 5.56, 6.00, 5.54 | -30% |
| With new lights | 7.29, 6.70, 6.88 | 4.59, 5.09, 4.49 | -33% |
| `market`, first frame | 14.56, 15.25, 15.03 | 11.85, 11.76, 12.02 | -21% |
| `market`, with new lights | 13.13, 12.41, 13.37 | 9.13, 9.37, 9.37 | -29% |
| Its hops a path | 1.98, 1.92, 1.96 | 1.54, 1.54, 1.47 | |

These are the gains of all the changes together. **`market` is not twice as fast, as it was in [the prototype](clamp-by-turn.md).** That had 12 workers, so each served a third more,
and the old code took 3 hops a path there, not 2. That probably explains it, but it was not tried.

## One process

**Turns could not settle 2%.** In the first series the host was busy, and one build's runs differed by up to 20%. CPU seconds, on 32 threads:

| | 289be607 | 6fdabb44 |
|---|---|---|
| Generating the harbor | 67.0, 65.4, 66.2 | 67.0, 66.3, 66.3 |
| Baking the kitchen | 5.28, 4.63, 4.62 | 4.91, 4.65, 4.63 |
| Baking ToyCar | 1.08, 0.96, 0.89 | 0.95, 0.95, 0.94 |
| `waterfront` | 81.4, 73.5, 71.9 | 77.3, 72.7, 84.5 |
| With new lights | 82.8, 72.0, 71.9 | 79.2, 73.6, 82.4 |
| `market` | 157.6, 131.7, 131.6 | 138.4, 140.1, 151.4 |
| Kitchen | 220.1, 201.7, 185.5 | 207.4, 186.9, 193.8 |
| ToyCar | 92.6, 93.3, 93.3 | 94.9, 94.1, 95.0 |

So the second series ran both builds **at the same time,** on 8 threads each, six times, at 640 x 360 and 8 bounces. A drift then meets both.

| | Samples | CPU seconds of 289be607 | aa857ad1 took more by, in each pair | Median | Instructions |
|---|---|---|---|---|---|
| `waterfront` | 16 | 24.4 to 27.3 | 1.7, 5.6, -0.2, 1.8, -0.4, 1.3% | 1.5% | +0.3% |
| `market` | 12 | 33.2 to 34.7 | 1.7, 7.3, 0.1, 5.1, 1.2, -0.7% | 1.4% | +0.5% |
| Kitchen | 24 | 22.4 to 23.6 | -1.0, 2.4, 0.4, 2.4, 2.7, 4.0% | **2.4%** | |
| ToyCar | 48 | 19.0 to 20.6 | 2.7, 1.6, 3.1, -0.9, 4.1, 2.4% | **2.5%** | +1.0% |

The loss is real: 19 pairs of 24 show it, and their mean is 2.0%, with a standard error of 0.4. Whether it is under the limit of 2% cannot be told from these, nor how it divides between the seams and the fixes of the same commits.

The instructions are Callgrind's for a whole tiny frame, with another build of the same hour and a harbor of 40 MB. **They understate the time,** so the guards' counts would let a loss of this size pass. No one function has it. In ToyCar the largest rise
among the 30 busiest functions that kept their names is in `TextureStack::apply`, and is 0.3% of the frame. Where the rest of the time goes was not found.

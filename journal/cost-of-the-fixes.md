# What the fixes since d44ac740 cost

**Topic:** Measurements. **Question:** What have the fixes since d44ac740 cost? **Answer:** Nothing that shows in a frame. Animated stages are read more slowly. **Key number:** 30 to 50% more CPU to bake one

Fixes that nobody measured once made the farm 2.5 times slower, so the main job is timed by turns with d44ac740 on a machine that runs nothing else.
The farm has 16 workers of 192 MB and no store. The scene is a harbor of 200 MB, and frames are 960x540.

| Frame, in seconds | d44ac740 | 117dac27 |
|---|---|---|
| Cold, 16 samples | 6.74, 6.03, 7.78 | 5.90, 6.18, 5.87 |
| A new seed | 5.31, 4.88, 6.17 | 4.94, 5.08, 5.09 |
| `market`, 8 samples | 7.33, 6.42, 6.15 | 6.07, 5.96, 6.13 |

The runs of d44ac740 were noisy, so this shows no cost and no gain. A frame with new lights failed for a mistake in its shot file, and the images were not compared.
Earlier, a frame of 32 samples took 8.29 s at f8e0f55d (7.81 to 8.45), and 8.16 s at d44ac740 (7.86 to 8.28), in four runs each.

These were measured on a busy machine, and each is in the file of its bug:

| What | Cost |
|---|---|
| Baking an animated USD stage | 30 to 50% more CPU, and [far more with hidden payloads](bugs/hidden-payloads-slow-the-reading.md) |
| Reading a stage, since every control is accounted for | 5 to 26% more |
| Reading a large .mtlx file | 4.2 s for 1.2 s |

## A guard with a new record

`traced.market.result_bytes_a_path` came to 97.4, which passed its limit of 96.9. Its record of 84.2 was out of date: d44ac740 itself measures 96.1 with the guard's three seeds.
Over six seeds d44ac740 has 95.3 and the fixed code had 94.8, so the difference is within what a change of seeds makes.
The record is now d44ac740's figure, with a margin of 5% for 15%. That raises the limit to 100.9.

## The main job at 668e1aaf

`bench/main_job.py` ran by turns with d44ac740 on the same farm and scene, with 12 samples. One crop of each frame was compared with one process's, and was exact.

| Frame, in seconds | d44ac740 | 668e1aaf |
|---|---|---|
| Cold | 4.4, 4.4, 4.3 | 4.3, 4.3, 4.7 |
| A new seed | 3.6, 3.5, 3.5 | 3.7, 3.4, 3.5 |
| New lights | 3.0, 3.0, 2.8 | 2.8, 2.8, 2.9 |
| `market` | 7.3, 6.6, 7.3 | 6.6, 6.7, 6.6 |

## The main job at 97c77b97

The method is the same, but each turn also had a farm with a folder for its store. Every crop was exact.

| Frame, in seconds | d44ac740 | 97c77b97 | d44ac740, with a store | 97c77b97, with a store |
|---|---|---|---|---|
| Cold | 4.2, 4.5, 4.6 | 4.4, 4.5, 4.7 | 4.3, 4.6, 4.8 | 4.4, 4.6, 4.7 |
| A new seed | 3.4, 3.7, 3.8 | 3.6, 3.6, 3.9 | 3.5, 3.5, 4.1 | 3.7, 3.8, 3.6 |
| New lights | 2.8, 2.9, 3.0 | 3.0, 2.9, 2.9 | 2.8, 3.0, 3.2 | 2.8, 3.0, 3.0 |
| `market` | 6.5, 6.4, 7.3 | 6.5, 7.1, 7.2 | 6.7, 6.8, 8.2 | 7.0, 7.2, 7.1 |

A whole turn's median was 2.8% longer, which is within d44ac740's own range. The machine slowed from turn to turn, and d44ac740 always ran first.
The medians of `market` with no store differ by 11%, and those of a new seed with a store by 6%. Their ranges overlap, and seven turns show no such difference.

## The main job at eca2c5e5

The method is the same, with seven turns. Every crop was exact.

| Frame, in seconds | d44ac740 | eca2c5e5 | d44ac740, with a store | eca2c5e5, with a store |
|---|---|---|---|---|
| Cold | 4.5 (4.4 to 4.6) | 4.4 (4.4 to 4.5) | 4.4 (4.2 to 4.8) | 4.5 (4.4 to 4.7) |
| A new seed | 3.6 (3.5 to 3.7) | 3.6 (3.5 to 3.7) | 3.6 (3.6 to 3.9) | 3.6 (3.5 to 3.7) |
| New lights | 2.8 (2.8 to 3.1) | 2.8 (2.7 to 2.9) | 2.9 (2.8 to 3.0) | 2.9 (2.8 to 3.0) |
| `market` | 6.9 (6.6 to 7.5) | 6.8 (6.6 to 7.1) | 6.8 (6.5 to 7.1) | 6.8 (6.6 to 7.1) |

Each is a median, with its range. A whole turn took 51.0 s for 51.2, and the same CPU time.

An animated file with no lights and blinking glows is [read again to measure them](bugs/default-lights-misjudge-some-glows.md). On a busy machine, four frames of one took 17.7 s for 4.4, and a still 6.7 s for 1.4.

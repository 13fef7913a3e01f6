# First frames and relights, by turns with 0.2.0

**Topic:** Measurements. **Question:** Is a first frame on tight workers 1.4 times as fast as in 0.2.0, and has a relight of `market` become slower? **Answer:** No, and a tinted relight has. **Key number:** First frames are 0.93 to 1.24 times as fast; tinted lights take 9% longer

**Finding.** The aim of 1.4 is missed in all eight scenes, and both frames of `textures` are slower. So is a relight of `market` that only tints its lights. [A later entry](slower-than-the-release.md) seeks the causes.
**Date:** 2027-01-10. Nothing here ran on more than one machine.

An AMD EPYC of 32 cores that ran nothing else took 98a71f27 (0.2.0) and 989523ca by turns, three times each. Every run is listed, in order. A speed is the old median over the new one.
**98a71f27 baked every scene for both,** so whatever a newer bake gains is not in these figures.

## Tight workers

    /usr/bin/python3 bench/first_frames.py FOLDER --scene SCENE --ferry BUILD --repeats 1

That is eight workers in cgroups. Up to three such farms of one build ran at once: one had the forest, the hall and `cheap`, one `uneven`, `instances` and the stage, and one `slivers` and `textures`.
One crop of each second frame was verified, and the kernel killed no worker.

| First frame, seconds | 98a71f27 | 989523ca | Speed |
|---|---|---|---|
| The forest | 4.66, 4.67, 4.31 | 3.96, 3.76, 3.65 | 1.24 |
| The hall | 5.42, 5.05, 5.00 | 4.79, 4.88, 4.87 | 1.04 |
| The stage | 2.81, 2.77, 2.91 | 2.89, 2.77, 2.84 | 0.99 |
| `uneven` | 5.15, 5.35, 4.73 | 4.67, 4.10, 4.36 | 1.18 |
| `instances` | 6.72, 6.50, 6.15 | 5.63, 5.44, 5.49 | 1.18 |
| `slivers` | 7.79, 7.84, 7.52 | 7.57, 7.78, 7.46 | 1.03 |
| `cheap` | 2.37, 2.29, 2.24 | 2.21, 2.25, 2.20 | 1.04 |
| `textures` | 4.99, 5.15, 5.29 | 5.32, 5.51, 5.65 | **0.93** |

| Second frame, seconds | 98a71f27 | 989523ca | Speed |
|---|---|---|---|
| The forest | 3.69, 3.59, 3.41 | 2.86, 3.10, 3.44 | 1.16 |
| The hall | 4.09, 4.49, 4.61 | 4.35, 4.24, 4.38 | 1.03 |
| The stage | 2.55, 2.36, 2.55 | 2.38, 2.18, 2.18 | 1.17 |
| `uneven` | 3.75, 3.98, 3.72 | 3.57, 4.08, 3.46 | 1.05 |
| `instances` | 6.29, 6.31, 6.31 | 5.51, 5.44, 5.74 | 1.15 |
| `slivers` | 5.71, 5.92, 5.63 | 5.32, 5.53, 5.37 | 1.06 |
| `cheap` | 1.94, 2.04, 2.07 | 2.02, 1.84, 1.87 | 1.09 |
| `textures` | 4.74, 4.77, 4.94 | 4.96, 4.90, 5.74 | **0.96** |

**[The aim of 1.4](copying-ahead.md#tight-workers) is missed:** the first frames' geometric mean is 1.07. Only the forest, `uneven` and `instances` gain more than the old runs differ.

**The aim that no second frame is slower is missed in `textures`,** which lost in all three turns, though the ranges overlap. It uses less CPU time, and waits more.

| `textures`, seconds of all workers | 98a71f27 | 989523ca |
|---|---|---|
| First frame: CPU | 46.2, 46.7, 47.4 | 40.5, 41.2, 46.0 |
| Idle | 17.5, 17.4, 19.4 | 23.7, 24.9, 23.7 |
| Second frame: CPU | 46.2, 47.1, 47.9 | 39.7, 40.0, 46.2 |
| Idle | 15.5, 15.8, 16.4 | 20.8, 20.4, 24.3 |

## Relighting `market`

[One run of a worker's tracer](ordinary-paths.md#the-changes) had put relights of `market` at about 0.9 of the speed of 386401b2. This compares a whole farm with 0.2.0, so it does not say which change costs the time.

Each run had the machine to itself, and a new local farm of 24 workers of one thread and 2 GB, without cgroups. The scene was `harbor --size 600MB --triangles 6M`, and the frames 640 x 360 x 32 with 8 bounces, in the order of the rows.
The last three keep the second's seed. A move is `relight` of `bench/harbor_bench.py`, which turns the sun and the sky by 15 degrees and tints the lights, with the 16 lamps also raised by 0.3. The last row only tints, and one crop of it was verified.

| | 98a71f27, seconds | 989523ca | Speed | 98a71f27, CPU seconds | 989523ca |
|---|---|---|---|---|---|
| Cold | 7.23, 6.41, 6.39 | 6.82, 6.31, 6.63 | 0.97 | 189.2, 170.1, 169.7 | 163.7, 150.2, 162.1 |
| A new seed | 5.59, 5.71, 5.54 | 5.83, 4.90, 4.92 | 1.14 | 146.1, 148.5, 144.1 | 151.2, 127.6, 127.9 |
| Moved lights | 3.05, 2.98, 3.10 | 3.24, 2.97, 2.95 | 1.03 | 78.4, 75.6, 76.1 | 82.9, 76.9, 75.5 |
| Moved again | 3.07, 2.71, 2.89 | 3.15, 3.06, 3.01 | 0.94 | 79.1, 68.8, 74.4 | 79.0, 78.8, 77.0 |
| Tinted | 2.24, 2.10, 2.17 | 2.71, 2.37, 2.30 | **0.92** | 56.6, 53.2, 55.9 | 68.7, 60.2, 57.8 |

**Every new run of the tinted frame is slower than every old one,** in seconds and in CPU time. For moved lights both medians lie within about the old runs' range, so these runs show neither a loss nor a gain, though the second move lost in all three turns.

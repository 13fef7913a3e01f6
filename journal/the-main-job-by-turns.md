# The main job, by turns with the first version and with 0.2.0

**Topic:** Measurements. **Question:** How does the main job on a local farm compare with 4df0c07 and 0.2.0? **Answer:** It is much faster than the first version, and about as fast as 0.2.0. **Key number:** New lights take 10.41, 1.59 and 1.55 s

**Finding.** Frames are 1.9 to 12 times as fast as in the first version, and a draft 1.4 times. Against 0.2.0 they are 0.84 to 1.13 times as fast, and only the tinted `market` is slower in every run.
**Date:** 2027-01-10. Nothing here ran on more than one machine.

An AMD EPYC of 32 cores that ran nothing else took 4df0c07, 98a71f27 (0.2.0) and 0452dc73 by turns, three times each:

    /usr/bin/python3 bench/by_version.py BUILD FOLDER

Each run had a new farm of 16 workers of one thread and 512 MB, in cgroups, and a harbor of 2 GB and 20 M triangles. A frame was 640 x 360 x 16 with 8 bounces. `market` had half the samples, and the draft a 64th of the paths.
The time is the client's, from the submit until the image is on disk. The rows ran in this order, a second apart. **All 81 images equalled their own build's in one process.** Every run is listed, in order. A speed is the older median over the newest.

| Seconds | 4df0c07 | 98a71f27 | 0452dc73 | Speed over 4df0c07 | Over 98a71f27 |
|---|---|---|---|---|---|
| `waterfront` on the cold farm | 11.34, 11.92, 11.24 | 3.22, 3.07, 3.92 | 3.34, 3.15, 3.30 | 3.4 | 0.98 |
| New lights and a new seed | 10.75, 11.23, 10.60 | 2.73, 2.36, 2.69 | 2.39, 2.09, 2.80 | 4.5 | 1.13 |
| New lights | 11.07, 10.41, 10.36 | 1.58, 1.59, 1.70 | 1.55, 1.50, 2.02 | 6.7 | 1.03 |
| A draft | 0.50, 0.44, 0.42 | 0.26, 0.27, 0.26 | 0.31, 0.23, 0.33 | 1.4 | **0.84** |
| A new view, `aerial` | 5.12, 5.33, 5.13 | 2.95, 2.85, 3.87 | 2.76, 2.69, 3.46 | 1.9 | 1.07 |
| `market`, a new view | 26.11, 26.03, 25.62 | 3.82, 3.95, 5.00 | 4.08, 4.10, 4.74 | 6.3 | 0.96 |
| `market` with new lights | 26.34, 27.36, 26.00 | 2.15, 2.15, 2.95 | 2.26, 2.19, 2.30 | 11.7 | 0.95 |
| `market` with its lights only tinted | 26.01, 25.93, 28.39 | 2.07, 1.95, 1.98 | 2.12, 2.11, 2.39 | 12.3 | **0.93** |
| `waterfront` with a new seed, and a worker killed at 30% | 14.25, 14.53, 16.21 | 3.69, 3.30, 4.04 | 3.41, 3.41, 3.54 | 4.3 | 1.08 |

| Medians | CPU seconds: 4df0c07 | 98a71f27 | 0452dc73 | Hops a path: 4df0c07 | 98a71f27 | 0452dc73 |
|---|---|---|---|---|---|---|
| `waterfront` on the cold farm | 73.6 | 56.2 | 54.5 | 2.12 | 0.66 | 0.60 |
| New lights and a new seed | 71.5 | 47.9 | 42.0 | 2.14 | 0.21 | 0.05 |
| New lights | 71.5 | 28.4 | 27.4 | 2.15 | 0.16 | 0.03 |
| A draft | 3.0 | 1.7 | 1.5 | 2.10 | 0.46 | 0.04 |
| A new view | 58.7 | 51.8 | 48.5 | 1.49 | 0.66 | 0.43 |
| `market` | 77.1 | 70.1 | 65.3 | 4.78 | 1.01 | 0.99 |
| With new lights | 77.2 | 39.2 | 39.6 | 4.77 | 0.07 | 0.02 |
| Tinted | 75.2 | 34.6 | 38.2 | 4.77 | 0.04 | 0.00 |
| A worker killed | 98.6 | 46.3 | 40.2 | 2.94 | 0.12 | 0.02 |

- **The host was busy in the third turn.** The machine's cores then waited 250 s for it, against under 6 s in each earlier turn. Most of the worst runs are of that turn.
- **Only in the tinted frame is every new run slower than every run of 0.2.0.** [Another entry](slower-than-the-release.md) has the cause.
- **Most of the gain over the first version is balance and kept hits.** A new view's CPU time has fallen by only 15 to 26%.
- **Each build generated its own harbor,** so the scenes differ a little. The first version's paths have 4.4 rays in `waterfront` and 9.3 in `market`, and the later ones' 4.5 and 10.1.
- A local farm has no real network, so this table cannot show what [trunks](trunks.md) or [fewer messages](fewer-rays-and-messages.md) gain.

# Why two frames are slower than in 0.2.0

**Topic:** Measurements. **Question:** Why are a tinted `market` and `textures` on tight workers slower than in 0.2.0? **Answer:** Thieves take pieces whose hits another worker has kept. The cause in `textures` was not found. **Key number:** 85% of the rays are reused, against 88%

**Finding.** Nothing was changed. Without the extra thefts a relight reuses as many rays as in 0.2.0, but three relights take as long as before. No suspect explains `textures`.
**Date:** 2027-01-10. Nothing here ran on more than one machine.

[Both losses](first-frames-by-turns.md) were measured against 98a71f27. f42afde9 has a switch for each suspect, and the next commit removes them. The tables are from an AMD EPYC of 32 cores that ran nothing else, by turns. Every run is listed.

## A tinted `market`

**Wrong guess: the kernel.** On one worker both builds reuse the same rays, 92%. Three tinted frames took 1.67, 1.78 and 1.53 CPU seconds in 0.2.0, and 1.60, 1.45 and 1.85 at 0452dc73, on a busy machine.
So [the changes to ties and to the light tree](ordinary-paths.md) stay.

**The cause is stealing.** In a relight of 0.2.0 a thief claimed its former pieces, and took others only from a keeper that was a whole pass behind. [Now](work-in-seconds.md#new-lights) it also takes them from a keeper that has 15% more left.
The hits of such a piece are on the keeper, so the thief casts its rays again. A tint suffers most, since it could reuse nearly every ray.

Two farms ran at once, each with 13 workers of 2 GB and a harbor of 600 MB. The frames were 640 x 360 x 12: a new seed, moved lights, and then two tints.

| | First tint: rays reused, % | CPU seconds | Seconds | The three relights, mean seconds |
|---|---|---|---|---|
| 98a71f27 | 88, 88, 89 | 22.4, 23.6, 21.9 | 1.79, 1.76, 1.64 | 5.66 |
| 0452dc73 | 86, 83, 85 | 23.0, 25.1, 25.3 | 1.72, 1.85, 1.86 | 5.65 |
| No extra thefts in a relight | 87, 87, 88 | 23.5, 24.3, 23.8 | 1.75, 1.81, 1.84 | 5.64 |
| Claims are never put off | 83, 82, 85 | 25.2, 26.7, 24.8 | 1.88, 1.98, 1.93 | 6.00 |
| Both, as in 0.2.0 | 88, 87, 88 | 23.4, 24.4, 22.1 | 1.80, 1.82, 1.65 | 5.77 |
| Pieces of 4,096 paths, as in 0.2.0 | 83, 83, 82 | 25.6, 26.1, 25.4 | 1.93, 2.01, 2.01 | 6.06 |

With both of the former rules, about two thirds of the lost CPU time comes back. Three runs cannot say whether the rest is noise.

**The extra thefts stay.** They cost about 3% of a tint's CPU time, and the three relights are no shorter without them. They were made for farms of 400 workers, whose use of the cores had sagged, and which no simulation of an affordable size stands for.
To decide it, time relights with and without them on such a farm.

## `textures`

    /usr/bin/python3 bench/first_frames.py FOLDER --scene textures --ferry BUILD --repeats 1 --pause 0.5

| | First frame, seconds | Idle seconds of all workers | Second frame, seconds | Idle seconds |
|---|---|---|---|---|
| 98a71f27 | 4.06, 4.08, 3.70 | 13.9, 14.3, 12.3 | 3.87, 3.99, 3.94 | 11.0, 12.0, 11.8 |
| 0452dc73 | 4.64, 4.29, 4.75 | 19.3, 17.2, 20.0 | 4.06, 3.98, 4.22 | 15.8, 15.0, 16.4 |
| Twice the rate of messages, as in 0.2.0 | 4.31, 4.62, 4.50 | 16.3, 18.2, 17.7 | 3.92, 4.21, 4.31 | 13.7, 15.1, 16.0 |
| No pages from a region's second holder | 4.78, 4.72, 5.23 | 20.6, 20.2, 22.1 | 4.29, 4.07, 4.98 | 16.9, 15.7, 19.0 |

**The loss is real: 14% in the first frame, and 3% in the second.** In one run on a busy machine, the extra idle time was all spent waiting for texture pages. Both builds fetch 1.5 GB, and the newer sends a fifth fewer messages.
The lower rate of messages may explain a quarter of the extra wait, but its runs overlap the others.

These did not end the wait either. They are weaker evidence: the first ran with three farms on one disk, where every frame took 12 to 15 s, and the others once each on a busy machine.

| First frame, seconds | With the change | Without it | 98a71f27 |
|---|---|---|---|
| No slow start | 13.37, 13.76, 14.04 | 13.99, 12.59, 12.68 | 12.13, 11.98, 12.32 |
| A page server earns no allowance, so pages go by proxies | 6.09 | 5.41 | 5.66 |
| No limit on a job's paths that are out | 5.44 | 6.01 | 5.07 |
| That, with the former pieces and rate of messages | 6.06 | 6.01 | 5.07 |

Trunks were not tried. The next step is to bisect from 98a71f27 by the idle seconds, which differ more clearly than the frame's time.

# Deep images

**Topic:** Shading and lights. **Question:** How is a deep image exact on a farm, and bounded in size? **Answer:** Each pixel counts its first hits in bins of depth, at the finest level that leaves 32 or fewer. **Key number:** about 1 microsecond a path in smoke

**Decision.** The layer `deep` is one [part of the film](film-parts.md), `DepthSlabs`. Its file is written beside the flat one.
**Date:** 2027-01-10. **Status:** in use.

**Problem.** Without a deep image, each change of a character's animation renders the smoke around it again. Other renderers merge deep samples by tolerances as they arrive, which depends on their order.

## What a pixel keeps

Ferry's alpha is the share of camera rays that hit something, and a ray collides in a volume by chance. So surfaces, fibres and smoke all give one depth for a ray, and the deep alpha is the distribution of those depths.

| Option | For and against |
|---|---|
| Every hit's depth | Exact, but 16 KB a pixel at 4,096 samples |
| Fixed bins between the clipping planes | They are sums, but most are empty, and the rest are too coarse for fur |
| Join the closest neighbours after each round, as a Cryptomatte forgets | It would put samples where the alpha changes. But a tile's rounds must then be added in order, and early joins are made on few hits. |
| **Bins of a float's bits, with one level for each pixel** | The level is a function of the set of hits, so any order and any grouping give the same slabs. |

Only the last was built. A bin at level L is the floats that agree but for their last L bits. A slab keeps the least and the greatest depth in its bin, so a lone surface is at its true depth however coarse the level.

The level is not stored. If a pixel went from level L - 1 to L, some two bins were joined, and that slab's two depths differ in bit L - 1. So the level can be read from the slabs, and an entry of the list needs nothing of its neighbours.

The price is that one level serves the whole pixel, and that a wall shares a slab with the smoke just before it. A slab that stops every ray is opaque from its front.

## The file

| Option | For and against |
|---|---|
| A deep part in the flat file | One file, but a reader of flat files may refuse it, and the flat file could no longer take its tiles as they arrive. |
| An option that makes the one file deep | A sequence would be traced twice for its beauty and its deep image. |
| An option with a second name | It would be needed in five commands, a sequence's order and the API. |
| **`NAME.deep.exr` beside `NAME.exr`** | No new option. But a USD product's own name is kept only if it has that form. |

In memory a deep image is an ordinary one with 97 channels: a count, and three for each of 32 places. Tiles' compression, their spool, bands, `ferry diff` and `ferry verify` therefore needed no second form.
That costs 388 bytes a pixel in a band, even an empty one. A tile's deep channels travel in the same message as its flat ones, so a client's retries and checksums cover both.

The depth is always along the view, so `FirstHit` has a second depth. Following the shot's `planar_depth` would have let two passes of one frame disagree with no sign.

## Figures

They are single runs on a machine with a load of about 30, so the times are rough. The smoke is that of `tests/system/pictures/test_deep.py`, which fills the frame, and whose paths are very cheap. The farm had four workers of 96 MB.

| | Without | With |
|---|---|---|
| Smoke on the farm, 1920 x 270 x 64: workers' CPU seconds | 45 | 77 |
| The same: the largest worker, in MB | 57 | 63 |
| The same: the client, in MB | 26 | 187 to 196 |
| Smoke, 1920 x 1080 x 32: the largest worker, in MB | | 63 |
| The same: the client, in MB | | 181 |
| The same: the file, in MB | 7 | 398 |
| The leader, as it writes three frames of 1920 x 270 x 32, in MB | | 244 to 257 |
| The harbor's `cloud`, 240 x 135 x 64, on one machine: CPU seconds | 79 | 83 |
| `fur` | 81 | 81 |
| `regatta` | 32 | 38 |

Those three had 18 to 22 deep samples a pixel. They were timed before the change below. The client's memory does not grow with the frame's height.
A frame that asks for no deep image takes 6,206 instructions a ray in the guard `kernel_market`, where it took 6,203.

**A wrong guess.** Developing 97 channels was expected to be the cost. Two fifths of a worker's time went to sorting entries, since the key was a tuple, which the sort reached through a pointer to a member.
One 64-bit key and a lambda, together, took the first row from 119 CPU seconds to 77.

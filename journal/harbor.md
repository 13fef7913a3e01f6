# The harbor

**Topic:** Measurements. **Question:** What scene do the benchmarks use? **Answer:** A generated city whose parts all have the same budget. **Key number:** From 10 MB to 1.5 TB

**Decision.** Tests and benchmarks use a generated city, of any size from 10 MB to 1.5 TB, whose parts all have the same budget.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** the hops below are estimates for replicas of 2% of the geometry, which have since been built and given
all free memory ([new-views.md](new-views.md)).

Every benchmark starts by generating a city. It must be the size asked for, from 10 MB to 1.5 TB,
with no padding, and a worker with 96 MB must be able to make any part of it alone. It is also the
first picture that anyone sees of Ferry.

![The aerial shot](../docs/images/aerial.png) ![The street](../docs/images/street.png) ![The market](../docs/images/market.png)

The other two shots look across the port: `waterfront` in the evening sun, and `dusk`, which heads the README.

## A part is a city block with a budget

The city is a grid of 48 m cells along a Hilbert curve, and each cell is a part. So is each
section of the market hall (see below). Every part gets the same triangles and bytes, at most 100,000
and 48 MB, so a bigger harbor is a wider city and never a heavier part. Nothing is calibrated by size:

1. A cell is modelled at the highest of five levels of detail that fits its triangles.
2. Its reliefs (waves, worn streets, the market's vault) are tessellated with all that are left.
3. Its textures are painted at whatever sides use up the remaining bytes.

| Asked | Parts | Made | Triangles | Bytes a triangle | Textures | At |
|---|---|---|---|---|---|---|
| 10 MB | 36 | 10.1 MB | 132 K | 44.7 | 183 | 86a7cd6 |
| 2 GB | 256 | 2.02 GB | 20.0 M | 42.3 | 1,445 | 49bd6c9 |
| 20 GB | 1,024 | 19.9 GB | 100 M | 40.0 | 9,220 | 49bd6c9 |
| 100 GB, from 60 parts | 5,184 | 99.5 GB | 501 M | | 49,000 | 49bd6c9 |
| 1.5 TB, from 40 parts | 33,124 | 1.50 TB | 2.01 G | | 330,000 | 49bd6c9 |

The 20 GB harbor took 29 s and 524 CPU-seconds on 32 threads of a busy machine. A part of the
1.5 TB one takes about a CPU-second. gcc and clang gave the same scene ids at 10 MB, 300 MB and 2 GB.

Two wrong turns:

- Step 3 first took the regions' true bytes. That is more exact, but then `--region-size` changed
  the textures, and so the picture. b9655e1 baked each part a second time, at the usual region size.
  4d03363 estimates the bytes from the counts of triangles and vertices instead, so that no change to
  the baker can move a pixel. It costs about 1% in accuracy.
- Textures of 1,792 a side need 34 MB by arithmetic, but making 40 parts of the 1.5 TB harbor raised
  the process's peak by 47.9 MB, against a promise of 48. At 1,536 a side it is 27.0 MB.

## Nothing that is baked emits

Lamps and lit windows are lights of the `street` shot (3,200 of them at 20 GB). So an artist can
change them with `ferry info --shot street`, and the shots by day carry no light table. To find
them, the nearest cells are modelled again at the least detail. That is why no lamp's place may
depend on the level of detail.

## The shot at dusk

`dusk` shows the lighting controls: height fog, colour temperatures, spots with a radius, light groups and linking. The models mark where its lanterns,
strings of bulbs and floodlights go, and gain no geometry. The other shots kept every bit when it was added, at 10 MB and 200 MB.

Only the lamps and windows that its camera faces are lit. That is about 2,400 lights and 570 KB of text, which every worker holds and every submit
fetches. They take 0.2 s to find.

Three guesses were wrong. A low sun behind the ship, for shafts, washed the whole town out; a dim moon there gives the mist a cool side against the lamps.
Extra lights in the fog at each lamp, for larger halos, added up to a flat veil; a phase function that scatters more sharply forward (0.8) was better.
And mist that is thick enough to show a spot's shaft hides the town, so those spots have brighter twins that light the fog alone.

## Four rays a path is hard outdoors

A path that hits open water or a roof and then leaves is three rays at most, and the sky is one. The
first shots missed. Rays a path, at 10 MB unless said:

| | waterfront | aerial | market |
|---|---|---|---|
| First version (86a7cd6) | 4.12 | 3.63 | 6.91 |
| Less sea in the aerial view; clean limewash in the hall, for weathered plaster | 4.02 | 3.99 | 7.90 |
| A steeper town; paler ironwork and floor, and smaller openings | 4.08 | 3.93 | 8.61 |
| The sky black below the horizon | 4.32 | 4.12 | 8.80 |
| 49bd6c9, at 20 GB | 4.39 | 4.38 | 8.55 |
| As it stands (d51c44a), at 100 M triangles | 4.41 | 4.38 | 9.49 |

The fourth row was a surprise. The sky's image had carried its horizon colour down to the nadir,
where nothing sees it, and samples of it that point into the ground cast no shadow ray.

There `street` has 5.41. The shots show 7%, 0%, 3% and 1% of sky, and the hottest 5% of regions get
90% of the visits in `waterfront`. A steeper aerial view gained nothing (4.38).

The hill first levelled off behind the old town. A bigger city pushes the mountains back, so the sky
grew with the size: 9% at 2 GB, 15% at 20 GB. Now the town is an amphitheatre that keeps climbing. On
the 1.5 TB street plan, built at the least detail so as to fit a disk, `waterfront` had 13% sky and
4.08 rays, and `aerial` 4.03. No shot has been rendered on a true 100 GB or 1.5 TB harbor.

## The market must defeat locality

It is to take 2 hops a path even when each worker has replicas of 2% of the geometry. The first hall
was 24 lots under three vaults 24 m high. The guess was that a roof over 280 regions and 8 rays a
path would be enough. It was wrong: a farm of 32 workers took 1.59 hops with no replicas at all, and
its busiest worker had 17 times the mean. A bounce goes about as far as the roof is high, so paths
stayed near the camera, and 65 regions got 90% of the visits.

More lots would add regions that no path reaches, so the hall became denser and higher instead. It
is one vault, 144 m long, 96 m wide and 61 m high, whose inside is cut into sections. Each is a part
with the usual budget, and they are 126 of the 1,026 parts at the standard size.

There are no replicas yet, so `bench/hop_replay.cpp` estimates them. It records the regions that
paths visit, shadow rays too. Each worker owns a run of regions, is home to a patch of the screen,
and copies the 2% that the patch's pilot paths visit most. The pilot is 259,000 paths in all, and
130,000 others are scored.

| Hall | Triangles, workers | Regions with 90% of visits | Hops: no replicas | 2%, miss to any holder | 2%, miss to owner |
|---|---|---|---|---|---|
| 24 low lots (18f5a27) | 100 M, 32 | 65 | 1.37 | 0.05 | 0.04 |
| 192 m long, 47 m high (c171037) | 20 M, 16 | 411 | 3.70 | 1.97 | 1.83 |
| 144 m long, 53 m high, paler (6f53662) | 100 M, 32 | 1,011 | 5.95 | 2.36 | 2.44 |
| 61 m high, paler still, 9 more parts (d51c44a) | 100 M, 32 | 1,062 | 6.61 | 2.90 | 2.87 |
| The same | 20 M, 16 | 457 | 4.75 | 2.97 | 2.78 |
| The same | 100 M, 400 | 1,062 | 9.15 | 3.90 | 4.36 |
| The same, on about the 100 GB street plan | 50 M, 400 | 987 | 10.47 | 3.26 | 3.03 |

The scenes of 100 M triangles were made with `--size 6GB`, which has the standard layout and smaller
textures. The last row had parts of 10,000 triangles, so as to fit a disk.

Without replicas the replay can be checked. A farm of 16 workers on the 2 GB harbor took 5.20 hops
for `market`, against its 4.75, and 2.07 for `waterfront`. At the standard size it gave the farm's
1.99 for `waterfront`, and 1.37 against 1.59 for the old hall. So it runs low in the market, for a
reason that was not found. A cleverer choice of replicas than this one may save more hops.

## What is still wrong

The hall stops growing at 192 m by 144 m. At 1.5 TB a section is under 3 m wide, and shows only a
corner of each of its textures.

A path finds the sun's reflection in the water only by chance. The sun is 5 degrees wide to soften that, and the shots ask for a clamp
and regularization ([fireflies.md](fireflies.md)).

The pictures in docs/images are of the 2 GB harbor, exactly as Ferry wrote them. The three above are from
`ferry render harbor --shot NAME --resolution 640x360 --spp 512 -o NAME.png`. Until 2027-01-05 the pictures were retouched: rendered at twice
their size, with lone bright pixels clamped to their neighbours.

# The harbor

Every benchmark starts by generating a city. It must be the size asked for, from 10 MB to 1.5 TB,
with no padding, and a worker with 96 MB must be able to make any part of it alone. It is also the
first picture that anyone sees of Ferry.

![The four shots](../docs/images/shots.jpg)

## A part is a city block with a budget

The city is a grid of 48 m cells along a Hilbert curve, and each cell is a part. Every part gets the
same triangles and bytes, at most 100,000 and 48 MB, so a bigger harbor is a wider city and never a
heavier part. Nothing is calibrated by size:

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
change them with `ferry info --shot street`, and the other three shots carry no light table. To find
them, the nearest cells are modelled again at the least detail. That is why no lamp's place may
depend on the level of detail.

## Four rays a path is hard outdoors

A path that hits open water or a roof and then leaves is three rays at most, and the sky is one. The
first shots missed. Rays a path, at 10 MB unless said:

| | waterfront | aerial | market |
|---|---|---|---|
| First version (86a7cd6) | 4.12 | 3.63 | 6.91 |
| Less sea in the aerial view; clean limewash in the hall, for weathered plaster | 4.02 | 3.99 | 7.90 |
| A steeper town; paler ironwork and floor, and smaller openings | 4.08 | 3.93 | 8.61 |
| The sky black below the horizon | 4.32 | 4.12 | 8.80 |
| As it stands (49bd6c9), at 20 GB | 4.39 | 4.38 | 8.55 |

The fourth row was a surprise. The sky's image had carried its horizon colour down to the nadir,
where nothing sees it, and samples of it that point into the ground cast no shadow ray.

At 20 GB `street` has 5.26. The shots show 7%, 0%, 3% and 1% of sky, and the hottest 5% of regions get
90% of the visits in `waterfront`. The market is 24 parts, so about 280 of the 11,964 regions.

The hill first levelled off behind the old town. A bigger city pushes the mountains back, so the sky
grew with the size: 9% at 2 GB, 15% at 20 GB. Now the town is an amphitheatre that keeps climbing. On
the 1.5 TB street plan, built at the least detail so as to fit a disk, `waterfront` had 13% sky and
4.08 rays, and `aerial` 4.03. No shot has been rendered on a true 100 GB or 1.5 TB harbor.

## What is still wrong

A path finds the sun's reflection in the water only by chance, so hulls are speckled at 64 samples.
The sun is 5 degrees wide to soften that. The pictures in docs/images are of the 2 GB harbor. They
were rendered at twice their size or more, at 48 or 64 samples, and had lone bright pixels clamped
to their neighbours before they were scaled down.

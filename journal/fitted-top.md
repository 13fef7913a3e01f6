# The top is fitted to a sample of the rays

**Topic:** Finding hits. **Question:** Why does a ray open twice as many nodes in the harbor as in the kitchen? **Answer:** A build by area ignores the view. The top is now fitted to a sample of the rays. **Key number:** A quarter to a half fewer nodes in a worker's patch; casts take 0.84 to 0.94 of the time

**Decision.** Casters report one ray in 251. The keeper holds 1,024 of the recent ones, and the hot nodes of each new top are moved and collapsed
by how many of those cross them. **Date:** 2027-01-08. **Status:** in use.

## The problem

A ray of the harbor opened 16 to 18 nodes of the top, and started inside 10 of them. In the kitchen, whose top is a third as large, it opened 8.
The build goes by area, so it fills the first nodes with the sea and the far districts, and leaves the street in view ten levels down.
A worker's patch is a 400th of the frame, so its rays are more crowded still.

## Options

Nodes of the top that a ray opens, after 330,000 paths of a 3840 x 2160 frame at 64 samples. The harbor has 35 million triangles.
A patch is 144 x 144 pixels, and the other columns are tiles from all over the frame.

| | Waterfront | A patch of it | Market | Kitchen | Hall |
|---|---|---|---|---|---|
| By area | 18.5 | 18.4 | 16.2 | 7.5 | 10.2 |
| Collapsed by the count of branches | 18.3 | 15.4 | 16.2 | 9.9 | 11.9 |
| By a blend of area and count | 18.1 | 15.0 | 15.0 | 8.4 | 10.6 |
| Collapsed by 4,096 rays | 16.8 | 12.1 | 13.1 | 7.2 | 9.9 |
| The same with 1,024 | 16.6 | 12.0 | 13.1 | 7.2 | 9.9 |
| Also split by the rays, from the root down | 16.4 | 9.8 | 14.2 | 8.2 | 9.9 |
| The same, with area standing for 64 more rays in each node | 15.5 | 9.9 | 12.8 | 7.3 | 9.8 |
| **Split by area, reinserted twice, and collapsed by 1,024 rays** | 16.4 | 9.6 | 11.6 | 7.4 | 9.7 |
| Split by the rays and reinserted | 16.3 | 9.9 | 11.3 | 7.3 | 9.4 |

Only the bold row was committed; the others were a few lines each in the builder. Reinsertion leaves the builder of baked trees alone.
Greedy splits by a few rays peel off one cold box after another: with the fourth root of the count as a side's weight, a ray opened 200 nodes.

The forest gained nothing, since most of its steps are within prototypes, which rays cross evenly. So only the world's tree is fitted.

## Time

1.6 million paths of one patch from cold, which is a worker's share of a frame, with the builds counted. Programs took turns on one core of a busy Zen 5 EPYC, and their sums were equal.
Two copies of one program differ by 1 to 2%.

| Time in the caster, and in all, over 102263c7's | Waterfront | Market | Aerial |
|---|---|---|---|
| **Fitted** | 0.87, 0.93 | 0.88, 0.93 | 0.96, 0.97 |
| And a visit pays five times as much towards the next top | 0.84, 0.91 | 0.87, 0.92 | 0.94, 0.96 |
| Twenty times | 0.83, 0.93 | 0.81, 0.91 | 0.95, 0.99 |
| Ten times, with three times the branches | 0.82, 0.91 | 0.88, 0.95 | 0.95, 0.98 |

Time falls half as much as the steps do, because the nodes that are spared were those in the first-level cache. To build more often gains too little to tell.

To leave out of the sample the rays that start from a [beam](beams.md) saved another 2% of the caster's time in two patches of `waterfront`, and 6% in one of `market`.
To open into the top the nodes of the map that the rays cross (4bd012eb) saved no steps, and cost up to 13%.

## When the view moves

**The wrong guess** was that the old rule for building would do. It waits for rays to go by the map, and a patch that moves among regions which the top already has sends none there.
A ray then took 21.4 steps, where a fresh top gave 14.9. So a visit beyond twice its region's share at the last build now pays 30 times as much, and the keeper forgets sooner.

| 1.3 million paths of a second patch: time in the caster, and in all | Waterfront | Market | Aerial |
|---|---|---|---|
| Every visit pays ten times as much | 0.90, 0.96 | 0.96, 1.00 | 1.03, 1.03 |
| An unforeseen one pays 30 times as much, and rays are kept a quarter as long | 0.83, 0.94 | 0.91, 0.95 | 0.88, 0.98 |
| **The same, and visits half as long** | 0.84, 0.94 | 0.87, 0.93 | 0.87, 0.95 |
| That with 100 times | 0.83, 0.99 | 0.95, 0.99 | 0.85, 1.02 |

## All together

With [beams](beams.md) and [leaner steps](leaner-steps.md), over 1.2 million paths from cold. One run each, under a load of 90 on 32 cores.

| | Waterfront: a patch, all over | Market: a patch, all over | Aerial, a patch | Kitchen | Hall | Forest |
|---|---|---|---|---|---|---|
| ns a ray at 102263c7 | 556, 775 | 750, 702 | 1,071 | 254 | 434 | 1,777 |
| The time now, over that | 0.70, 0.80 | 0.82, 0.82 | 0.80 | 0.93 | 0.94 | 0.95 |
| The same without AVX-512 | 0.70, 0.82 | 0.81, 0.83 | 0.80 | 0.94 | 0.95 | 0.96 |

That takes 8 to 16% off a path in the harbor, and 3 to 5% elsewhere. So the harbor has won back about what [one tree](one-tree.md) cost it, and the kitchen and the hall have not.

# Many rays at once

**Topic:** Finding hits. **Question:** How are waits for memory hidden? **Answer:** 64 rays are in flight, and each step is prefetched. **Key number:** 1.07 to 1.58 times as fast

**Decision.** The caster keeps 64 rays in flight and prefetches each one's next step, to hide the waits for memory.
**Date:** 2027-01-04. **Status:** in use, with the changes below.

**Since this was written,** the caster described here now takes only the rays that the merged tree cannot finish
([merged-tree.md](merged-tree.md)).

The regions' trees and the map took 54% of the kitchen's time, and tuning them had stopped paying
([kernel-speed.md](kernel-speed.md)). Counting showed why. A ray there opens only 7.4 nodes of the map
and 3.4 of the regions, and tests 2.1 leaves. It is not working but waiting: on this machine a load that
misses the caches takes 170 to 280 ns, while independent ones take 2 to 15 ns each.

So `RayCaster` keeps 64 rays in flight and does each kind of step for all that need it. The steps do
not branch on what a ray meets, and whatever the next one needs is prefetched a pass earlier.

Speeds are ratios of CPU time between programs that took turns of 80 ms on one core of a busy machine;
trust them to 2 or 3%. Letting the scheduler share the core inflated every time by up to 70%, since each
switch empties the cache. The harbor is 1 GB. All the images stayed the same, byte for byte.

## What won

The median of three rounds. For the last row, a change to texture levels that came between was undone.

| | Kitchen | Coffee | Waterfront | Aerial | Street | Market |
|---|---|---|---|---|---|---|
| One ray at a time (6e1ef7b) | 1 | 1 | 1 | 1 | 1 | 1 |
| 64 at once (65db133) | 1.11 | 1.03 | 1.06 | 1.08 | 1.03 | 1.22 |
| **With all that follows** (afe42d4) | 1.25 | 1.07 | 1.28 | 1.28 | 1.23 | 1.58 |

On `bench/awkward.py`'s instances, slivers and uneven scenes, one round gave 1.89, 1.34 and 2.44.

The guess was that traversal would become two or three times as fast. The first version gained nothing
at all: gcc had deleted the function that prefetched vertices, as having no effect. After that, the
steps were bound by their instructions, and the prefetches by misses in the TLB.

- **Fewer instructions** (b7aebb1), 1.04 to 1.09. The queue finds its least key with `vminpd`, which
  also ends its assembly. Triangles that pass the edge test go into one list for all the rays, and the
  own box thins it before the plane is computed.
- **Fetching a hit's surface** four hits before it is shaded (a2da2c8), 1.00 to 1.04 in the kitchen and
  1.10 in the market. Waves had made shading miss the cache where it used to hit. The shader now
  [does this itself](eight-hits-at-once.md).
- **The map's tree** (afe42d4), 1.03 to 1.07 in the harbor and nothing in the kitchen.

Waves of 64 to 512 paths ran within 3% of each other. With 16 they ran at 0.83 to 0.87, and with 4,096
at 0.91 to 0.99. With 32 rays in flight the speed was 0.99, and with 16 it was 0.92 to 0.95.

Waves hurt when regions must be paged. The kitchen under `--memory 50MB` took 8.1 CPU seconds where it
had taken 2.9, since a wave needs more regions than the cache holds. The reference now halves its waves
after an eviction, and takes 2.7. A worker [sets rays aside](rays-by-region.md) instead.

## The map's tree

Nodes opened by a ray. The last column is 50,000 random boxes, up to 0.3 as wide as their bounds.

| | Kitchen | Waterfront | Street | Market | Overlapping |
|---|---|---|---|---|---|
| 16 bins | 7.4 | 17.5 | 17.9 | 15.8 | 232 |
| and splits by size | 7.5 | 21.9 | 20.2 | 18.2 | |
| and subtrees reinserted where they cost least | 7.1 | 15.1 | 17.4 | 14.9 | |
| Every plane tried | 7.2 | 14.6 | 13.9 | 14.8 | |
| and spatial splits, for 11% more nodes | 7.2 | 14.7 | 12.0 | 13.9 | |
| 64 bins | 7.3 | 15.4 | 16.4 | 14.4 | |
| and each region's boxes kept together | 10.4 | 16.8 | 14.8 | 18.3 | |
| 64 bins, a side costing the root of its count (9c11d12) | 7.3 | 14.3 | 11.2 | 13.5 | 4,303 |
| **The same, only where it saves a tenth** (afe42d4) | 7.3 | 14.2 | 11.7 | 13.6 | 230 |

The root looked like a plain gain on every real scene, and is a disaster among boxes that overlap. The
new tree's rounded boxes cost the market 1% more visits. In the regions' own trees, more bins and the
root gained at most 7% of the leaves and no nodes, and splitting large leaves gained 2 to 8% of the leaves.

## What lost

None was committed. Each is against the code before it.

| | Speed |
|---|---|
| Crossing a node's children and queueing them in two passes | 0.96 to 0.98 |
| The map's nodes as floats | 0.98 to 1.02 |
| Two steps through the map for each one in the sites | 0.99 to 1.02 |
| Compiling the caster for AVX-512 | 1.00 to 1.04 |
| Prefetching instances, and finding their prototypes without a branch | 0.98 to 1.02 |
| Regions on huge pages | 0.98 to 1.05; 1.11 in the market |

Huge pages are a real gain. But a huge page that is partly freed stays in memory until the kernel is
pressed, and regions come and go, so a worker's memory would no longer be bounded by construction.
That was [solved later](huge-pages.md).

A shadow ray could try a likely site before the map. The site that it leaves blocks 13% of them in the
kitchen and 20 to 30% in the harbor, and the last site to block one does so for 2 to 14%. That would spare
the map for a tenth of all rays at best, so it was not built.

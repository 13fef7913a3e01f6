# Huge pages, and the kernel's last tenth

**Topic:** Finding hits. **Question:** Can regions use huge pages under a cap? **Answer:** Yes, until the cache first evicts. **Key number:** 1.05 times as fast on the kitchen

**Decision.** Regions use huge pages until the cache first has to evict.
**Date:** 2027-01-04. **Status:** in use.

**Problem.** With every core busy the kitchen ran at 0.93 of Cycles' speed ([beside-cycles.md](beside-cycles.md)).

Speeds are ratios of CPU time between programs that took turns of 60 ms on one core of a busy machine, the median of
three to six rounds. Two copies of one program differed by 0.5%, and by 2% under the heaviest load. No blob and no
pixel changed, so neither did the time to bake or the bytes a triangle. All of it is in 64d3d1f.

| Each against the step before | Kitchen | |
|---|---|---|
| A ray's visited sites compared eight at a time | 1.005 | |
| Regions in huge pages | 1.05 | |
| Shadow rays cast together with paths | 1.00 | 1.05 on `instances`, whose waves end with a few long rays |
| A ray prepared in place, in registers | 1.01 | |
| A ray's stacks inside its slot | 0.98 | see below |
| The caster's steps inlined into one function | 1.04 | |

| All of it, at cd397a7 | Kitchen | Kitchen, 16 threads | Waterfront | Market | `instances` | `uneven` | `slivers` |
|---|---|---|---|---|---|---|---|
| Speed | 1.07 | 1.11 | 1.06 | 1.10 to 1.14 | 1.54 | 1.22 | 1.18 |

`aerial` gained nothing that could be measured: three rounds gave 0.96, 1.00 and 1.16.

A farm gains less than one process does. With a 1 GB harbor on four workers of 272 MB, old and new at the same time and
once, `market`'s first and second frames took 9 and 5% less CPU time, and one process 14% less. `aerial`'s took 4 and 1%
more. The fullest cgroup peaked at 162.0 MB, against 159.5.

The stacks were small blocks on the heap, which threads take from one arena at the same moment. Starting a search, which
writes to them, took 1.4% of the time on 2 threads and 2.4% on 16, so they seem to have shared cache lines.

## Huge pages under a cap

They had [lost before](many-rays-at-once.md), because one that is partly freed stays in memory. `SettledBytes` packs
regions into them in the order that they are read. When a region goes, it has the system split that page, and gives
back its own part at once. So memory is bounded as it was, but for the pages being filled, which are a 64th of the cap
at most, and each region's rounding to 4 KB.

**Wrong guess: that they are free to get.** On this virtual machine a fresh one cost 2.8 ms a megabyte more than the
heap, and workers that paged their regions ran at a third of the speed. So a cache uses them only until it first
evicts. A first frame still pays that price once for what it reads.

## What lost

None was committed.

| | Kitchen | Market |
|---|---|---|
| Waves of 512 paths, once shadow rays went with them | 1.005 | |
| Prefetching nodes and leaves in one loop, without a branch | 1.01 | |
| No prefetch of a leaf's vertices | 0.97 | 0.93 |
| No prefetch of the map's nodes; kept, for maps that are larger than these | 1.00 | 1.00 |
| gcc's `-fschedule-insns` | 0.92 | 0.95 |

Better trees were not tried. The whole kitchen as one region, with no map at all, ran at only 1.10, and a ray already
tests just two leaves.

# Long itineraries

**Topic:** Rays between workers. **Question:** How does a ray find its place after a hop? **Answer:** Its cursor says how far it has got, and the receiver skips the map before that. **Key number:** A farm 1.6 times as fast on overlapping instances

**Decision.** A ray's cursor says how far it has got, so after a hop the receiver skips the part of the map before that.
**Date:** 2027-01-04. **Status:** replaced.

**Since this was written,** the map no longer holds instances ([instances.md](instances.md)). Itineraries, skipping and hulls have all gone ([one-tree.md](one-tree.md)).

**Problem.** `bench/awkward.py`'s `instances` cost a farm 3.4 times the CPU time of one process. The map took
52% of it, six times as long as in one process. A ray there visits 7 sites on average, but one that grazes
the forest visits far more, and after each hop it went through all of them again to find its place.

## Skipping what is behind (64d3d1f)

A cursor now says how far the ray has got, and the receiver opens only the nodes around that point. Those
need no order, so they bypass the queue.

A node that the ray has left cannot simply be dropped. A site has 16 boxes, and if the first is dropped a
later one looks like a new site, which costs a hop and a search. So each node has a **hull**, around every box
of the sites under it, and is dropped when the ray has left that. No site is visited twice, and the hulls
take 24 bytes a node, worked out when the index is loaded.

The distance takes 4 bytes, and is sent only once a ray has met more than three sites. That number is a guess.

With it, a ray's form in an instance's space is worked out once and not at every node, and a node's children are
queued without a loop. Those two made one process 1.11 times as fast on `instances`.

## Figures

Second frames of 320 x 180, on 12 workers of 192 MB with replicas. The two farms ran at the same time on an overloaded
machine, once, so trust a ratio to 10%. The images were equal. "After" is cd397a7, which also has
[a faster kernel](huge-pages.md) for both sides.

| | `instances`, before | after | `uneven`, before | after | `slivers`, before | after |
|---|---|---|---|---|---|---|
| The farm's CPU time, s | 72.2 | 44.6 | 24.2 | 20.9 | 24.6 | 22.6 |
| One process's, s | 21.4 | 14.4 | 13.7 | 10.9 | 17.8 | 18.1 |
| Ratio | 3.4 | 3.1 | 1.8 | 1.9 | 1.4 | 1.25 |
| Hops a path | 11.8 | 11.6 | 6.6 | 6.6 | 4.4 | 4.6 |
| Bytes a hop | 37.9 | 40.8 | 41.3 | 44.4 | 31.0 | 33.7 |

**The farm is 1.6 times as fast on `instances`, and the ratio has hardly moved,** since one process gained nearly as
much. Skipping alone, before the kernel's other gains, gave a ratio of 2.5 in another run.

The wrong guess was that the replay was all of it. What is left no longer grows with a ray's length, but there are 12
hops for each path of 31 µs. Skipping takes 12% of the farm's time, or 1 µs a hop, and about a quarter goes to the
operating system, the inbox and the post. Every tree is the same 140 MB, all of it equally hot, so replicas cannot
keep a path at home.

## Not built

- **Visiting all local sites before leaving** would cap a ray's hops at the number of workers, which helps only a small
  farm. The ray would have to say which sites are done, since its receiver does not know its sender's replicas.
- **Carrying the next few sites** would save some skips, for a look further ahead than most rays go.

# Spreading a blob to a crowd

**Topic:** Storage and memory. **Question:** How does one blob reach every worker? **Answer:** Along a binary tree, in the order of asking. **Key number:** A frame under a new sky in 0.87 s, down from 2.34

**Decision.** A blob's holder arranges those who want it into a binary tree, and each passes chunks on as they arrive. Jobs are loaded
side by side.
**Date:** 2027-01-05. **Status:** in use since 60a49dd.

## The problem

Changing the lights is the main job, and a new sky had a slow way to the workers. A holder turned away a crowd, and those who were turned
away asked the leader again, which learned of new copies only by a census. Censuses were at least 0.85 s apart at 400 workers, so the sky
spread by one generation in about a second. Each worker could fetch it twice, once to disk and once to memory, and hashed it on its
loop. Jobs were loaded one at a time, so another artist's draft waited behind the sky.

Replicas already spread well, with no leader: a region's server referred each asker to a random earlier one.

## The tree

| Option | |
|---|---|
| A random earlier asker, as replicas had | The first askers get about ln n children each, 6 of 400, and the deepest path is about e ln n, or 14. When all ask at once, that makes the last several times later than need be. |
| A tree that every worker works out from the list of workers | It needs no call, but a parent may not want the blob, or may not have heard of the job yet. |
| **A binary tree in the order of asking** | Nobody sends a blob more than twice, and 400 workers are 8 levels deep. |

Only the last was built, and replicas have since been moved onto it. A referral names all of the asker's ancestors, so a worker whose parent dies, lacks the blob or sends wrong bytes
goes to its grandparent, and not to the holder. A parent always asked earlier than its child, so two workers never wait for each other.

A chunk is passed on before its blob can be checked. Every receiver checks the whole, on another thread, so a bad copy costs its
subtree a second fetch and nothing else. A copy that goes to disk is passed on only when it is whole; that is the way of an index and of repairs.

In the simulator's network, one holder reaches 399 workers within the time of 20 transfers even when the blob is a single chunk, and
sends two copies (`blob_fetcher_test.cpp`).

## Loading

A worker had already set aside each planned job's memory for loading, so there was no reason to load them in turn. A frame of 4 MB or more is
built on a thread that traces no rays, one such at a time. A worker keeps a job's blobs while it traces the job, for its children in the tree.
It also caches the last images in 2% of its memory, 256 MB at most, because the next job usually has other lights under the same sky.

## Measured

`bench/new_sky.py` with 128 workers on one quiet machine of 32 cores, and a sky of 2048 x 1024 (8 MB). The times are seconds from a job's
acknowledgement until it is done. There were three runs of each commit in turn, with two skies in each.

| | Before (e991bee): median, worst | After (e3fb972): median, worst |
|---|---|---|
| A tiny frame under a new sky | 2.34, 2.80 | 0.87, 1.25 |
| Another artist's draft, submitted just after it | 2.31, 2.73 | 0.64, 0.82 |
| The same sky again | 0.75, 0.87 | 0.35, 0.44 |
| On the workers' disks | 1,024 MB | 16 MB |

Four workers share each core there, and they all build the sky's sampling grid at once. That is probably most of the third row's 0.35 s, and
of the draft's wait; no profile was taken. The difference between the first and third rows puts the spreading itself at about half a second,
for a gigabyte through one machine's loopback. It has not been timed on 400 machines.

Each job builds that grid again, which by that reckoning takes up to 80 ms of a core for this sky, and grows with its pixels. The grid depends on the light's
colour and rotation, so keeping it for the next job would need another definition of it, and so other images.

## A holder that freezes

The history checker hung one disk of five during a drain, and copying among the healthy workers fell to about one region a second: 387 of 404 regions were still short of a
copy after 43 s, and pushes timed out. A round of repair keeps the holders that the leader named at its start. Each fetch waited for the frozen holder's timeout and then
succeeded at the other, so the round never failed and never asked again. A fetch now tries the holders that are up first. In the same trial no region was short after 23 s,
or after 13 s when the holder was stopped by a signal. The fetches that are already waiting on the holder still take their timeout, once.

## Two trees, and a circle of waits

A parent always asked earlier than its child, but only within one tree. A shot has a tree at each of its holders, so two workers could each be the other's ancestor, and both then
waited out their 10 s. A read now names the reader's depth, and a worker keeps only deeper readers waiting (e4c4b88).

## Texture pages use the same tree

A hot holder of texture pages had a scheme of its own, in which it served one asker in sixteen and referred the other fifteen to that one. It now keeps a `ReferralTree` for each
page, while it is over its allowance (e288e14). In a test, 399 workers that want the same 32 pages get under a twentieth of them from the holder. A parent answers only from its cache, so a
child that comes before its parent has the page goes back to the holder. That should be rare for a large texture, whose pages each worker asks for in another order. It has not been timed on real machines.

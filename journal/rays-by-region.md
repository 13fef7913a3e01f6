# Rays by region

**Topic:** Rays between workers. **Question:** What if a ray's region is on disk? **Answer:** Rays wait, and one read serves them all. **Key number:** Up to nine tenths fewer reads

**Decision.** Rays that need a region from disk are set aside, so that one read serves them all.
**Date:** 2027-01-04. **Status:** in use.

**Problem.** A worker that inherits more regions than fit reads them from its disk as rays need them. A wave of 256
rays needs a region to hit, to shade and to leave it, and a small cache had dropped it each time.

Two ways of bringing a region's rays together were built.

- **Waiting** (38ebcfa). A ray whose region is not in memory stops, with a cursor, as it would for another worker.
  When nothing else in the turn can move, the region with the most rays waiting is read, and they go on.
- **Sorting** (bc924cc), on top of that. Each wave is sorted by the site where a ray resumes, and its hits by
  their site, so that the next rays start in that order too.

To measure them apart from the network, a small program ran the workers' tracers and inboxes in one thread, with
replicas off and all texture pages in memory. The variants took turns on one core. Speeds are against neither, and
the median of three where everything fits. The harbor is 600 MB.

| Everything in memory | Waiting | And sorting |
|---|---|---|
| Kitchen, 1 worker | 1.01 | 1.005 |
| Kitchen, 8 workers | 1.01 | 0.97 |
| Market, 1 worker | 1.01 | 1.00 |
| Market, 8 workers | 1.00 | 0.97 |

| MB read by 4 workers, for 21,000 paths from cold | Neither | Waiting | And sorting |
|---|---|---|---|
| Kitchen, with room for 70% of their regions | 427 | 229 | 229 |
| Kitchen, 30% | 6,409 | 707 | 690 |
| Market, 70% | 126 | 123 | 123 |

**Waiting stays.** It costs a worker that fits nothing, and saves one that does not up to nine tenths of its reads.
The market's view fitted in the 70%.

**Sorting went** (cd397a7). A wave has few rays for each region, and they meet different leaves of it. What they
would share is the top of its tree, which is in the cache already or is [prefetched](many-rays-at-once.md).

Rays wait only within a turn of about 2,000, so a worker that is far too small still reads a region for every few rays.
Longer turns did not help it, but leaving small groups for a later turn did ([short-of-memory.md](short-of-memory.md)).

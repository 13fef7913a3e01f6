# Texture pages under replicas

**Topic:** Rays between workers. **Question:** Fetch a texture page, or send the hit to it? **Answer:** Fetch the page, and park the hit meanwhile. **Key number:** 0.07 hops a path on `street`, against 1.27

**Decision.** A worker fetches a texture page that it lacks, and parks the hit meanwhile. It does not send the hit to the page.
**Date:** 2027-01-04. **Status:** in use.

**Problem.** A replica carries no textures, so most hits are shaded on a worker that does not hold their
pages. Each miss went by a call of its own group, was read from the holder's disk again for each asker, and
pinned its page. The cache had 14% of the cap.

The machine was shared and heavily loaded throughout, and each figure is one run. Trust counts and bytes
first, CPU time to about 15%, and no wall time.

## What a worker touches

A quarter-scale model of the standard size: a 4 GB harbor with 3.2 GB of textures, at 960 x 540, in 8 patches
of the size that 32 workers have at 1920 x 1080. Every lookup of `ferry render` was logged, at 03c2d57. That
is before [the fix](textures.md) that saved 43% of `waterfront`'s bytes and 73% of `aerial`'s.

| | waterfront | aerial | street | market |
|---|---|---|---|---|
| Samples a pixel | 32 | 32 | 16 | 8 |
| The frame, MB | 105 | 225 | 24 | 58 |
| One patch, MB | 18-30 | 25-49 | 3-13 | 15-21 |
| Paths for each page that is new to its patch | 250 | 190 | 410 | 89 |
| Share of those pages that the first sample wants | 43% | 31% | 53% | 71% |
| Pages used 8 times or fewer, and their share of lookups | 44%, 0.25% | 58%, 0.42% | 42%, 0.10% | 29%, 0.14% |

So a patch fits in memory, and misses are rare. What costs is that they are too rare to fill a message or a
disk's queue, and that they come in a burst at the start.

| CPU time to read one page, without the page cache | µs |
|---|---|
| Alone, through the page cache and dropped after | 76 |
| Alone, directly (8 KB) | 53 |
| 32 together, announced with `fadvise` | 32 |
| **32 together, by asynchronous direct reads** (8 KB each) | 10 |
| The same, 32 KB each | 12 |

## What was built (664878b)

- A page is asked for once, however many hits wait. Calls and replies travel in the batches of rays.
- A holder answers from its cache, and reads the rest for all the waiting calls together.
- **A parked hit keeps texels, not pages.** It copies its 16 bytes when the page passes by. So nothing is
  pinned, replies need no pool, and any cache is big enough. This departs from the design.
- Any page may take any slot, and the cache has 16% of the cap plus three quarters of what the scene's regions,
  replicas and shots have never used.

## Fetch the page, or send the hit?

d29cc2b has both, and a mix that sends the first 8 hits on a page and then fetches it. 2b49ea4 removed the
two losers. A hit is sent to its region's server, which is nearly always the page's holder. The farm was
8 workers of 384 MB in cgroups, with a 3 GB harbor at 960 x 540. A warm frame is the second, with a new seed.
Each cell is cold / warm.

| | | waterfront | aerial | street | market |
|---|---|---|---|---|---|
| Samples a pixel | | 16 | 16 | 8 | 4 |
| Hops a path | **fetch** | 0.79 / 0.75 | 1.04 / 1.00 | 0.14 / 0.07 | 2.28 / 2.11 |
| | send | 1.28 / 1.26 | 1.14 / 1.14 | 1.34 / 1.27 | 2.19 / 2.06 |
| | mix | 0.78 / 0.76 | 1.02 / 1.00 | 0.16 / 0.07 | 2.26 / 2.13 |
| Busiest worker over the mean | **fetch** | 1.21 / 1.21 | 1.27 / 1.25 | 1.08 / 1.10 | 2.73 / 2.69 |
| | send | 1.76 / 1.74 | 1.35 / 1.34 | 2.32 / 2.37 | 4.30 / 4.47 |
| | mix | 1.24 / 1.15 | 1.24 / 1.23 | 1.05 / 1.08 | 2.75 / 2.62 |
| Pages, rays and results, MB | **fetch** | 304 / 243 | 242 / 230 | 59 / 18 | 304 / 226 |
| | send | 424 / 421 | 264 / 269 | 327 / 318 | 221 / 214 |
| | mix | 289 / 238 | 244 / 222 | 58 / 18 | 285 / 231 |
| CPU a path, µs | **fetch** | 20.5 / 19.1 | 18.5 / 18.9 | 19.7 / 18.6 | 69 / 55 |
| | send | 22.0 / 21.6 | 18.9 / 19.7 | 26.7 / 24.2 | 61 / 55 |
| | mix | 18.5 / 16.7 | 19.2 / 18.0 | 17.8 / 17.5 | 54 / 62 |

Sending undoes the replicas: nearly every hit has a texture, so the work goes back to the hot region's server,
and it does so in every frame. It moves fewer bytes only on `market`, where it costs most in balance. The mix
saves up to a fifth of a cold frame's page bytes, but about 6% at most of all that is sent, and its CPU time is within
the noise. That does not pay for a second mechanism.

On that farm at 2b49ea4, `ferry explain` charges fetching and serving with 1.3 to 1.9% of a cold frame's CPU
time (1 to 2 s in all), and 0.2 to 0.3% of a warm one's. The sockets' share is not in that.

## A texture that everyone wants

A floor with one 22 MB normal map repeated across the screen, on 32 workers. Its holder sent 288 MB, and the
median worker 4. Since 0fe1c7e a holder that is over its allowance refers askers to the last worker that got
the page. The holder then sent 70 MB, the next busiest 20 and the median 8. A referral costs a round trip,
which is why a holder within its allowance makes none. The referrals now follow the same tree as blobs do
([spreading-blobs.md](spreading-blobs.md)).

## Under a tight cap

Three workers of 96 MB in cgroups rendered `aerial` and `waterfront` of a 1.5 GB harbor at 1920 x 1080, which
read 100 and 89 MB of pages. The cgroups peaked at 71 MB, nothing was retried, and both images equalled the
reference's.

## A lookup that hits

Shares of `ferry render`'s CPU time on `market`, by `perf`. 47415fc changed no bits: it decodes four texels at
once, sizes the levels without a loop, and finds an asset in a flat table.

| | Before | 47415fc | 59f9b25, which shades eight hits at once |
|---|---|---|---|
| All of texturing | 10.7% | 7.9% | 7.0% |
| Of that, the page cache | 2.5% | 2.7% | 1.5% |

A hit in the cache takes no lock. Three quarters of its time is two waits for memory, for the index and for the
texels. Prefetching them could save 1% at most, and was not tried.

## Not built

- **Fetching a texture's small levels as one page.** A quarter to a third of a patch's pages are under 2,000 bytes,
  and each takes a whole slot. It needs a new blob format.
- **Asking for four texels instead of a page** that is seldom used. It could save what the mix saved.

## A holder that the whole farm wants, 2027-01-05

On 400 workers a cold frame took 31 to 46 s and traced half its paths twice (e3fb972). The logs had thousands of "too many reads are waiting". Each
worker could have 2,048 calls out to one holder, whose queue takes 4,096 from the whole farm. A refused call was repeated at once, so its four tries were spent
in a fraction of a second, and every hit that waited for the page took its attempt with it. The queue was slow because chunks of replicas were allowed
to fill the link to just the level at which pages stop, and because calls whose pages were cached by then still took their turn at the disk.

- **A window for each source** (`page_queues.h`): 2,048 calls divided by the number of workers, so the holder's queue cannot overflow. What waits then
  leaves in full calls, and does not use up the pages that may be out to other sources.
- **Time, not tries, gives a page up.** A failed call pauses for 100 ms, and a page is lost only after four failures and a whole timeout.
- **Chunks leave a quarter of the link free,** and a queued call that finds its pages cached is answered without the disk.

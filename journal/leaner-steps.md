# Leaner steps in the caster

**Topic:** Finding hits. **Question:** How near are the caster's steps to what the core can do? **Answer:** Nodes are near. Cut-outs, instances and the stack were not. **Key number:** 3 to 8% of a cast each

**Decision.** A round's cut-outs are read together, an instance is entered without a look at any region, and a ray's stack has rows of a fixed length.
**Date:** 2027-01-08. **Status:** in use.

## The roofline

These are from one thread of a busy Zen 5 virtual machine at about 3.3 GHz. The method is that of [fitted-top.md](fitted-top.md).

| ns | With all in the first-level cache | In a frame of the harbor |
|---|---|---|
| To open a node of the top: 66 instructions | 6.4 | 10 |
| To open a region's node | 12 | 12 |
| To go to the next link: 39 instructions and a prefetch | | 3 to 6 |
| To test a packed leaf, with its exact hits | | 56 |
| To enter an instance; to read a cut-out | | about 50; 130 |

So a node is within 1.6 of what the core can issue, and most is to be had from fewer steps. Among trees, though, a ray enters 3.5 instances and meets 2.2 cut-outs,
which were half of the caster's time.

Indoors a quarter of the caster's loop waits at prefetches. **One that misses the TLB holds up all that follows it.** Over 1 GB of huge pages, a lone prefetch among other work cost 42 ns,
and each of many in a row 5. On small pages they cost 190 and 18. Regions on small pages make casts 1.04 to 1.07 times as slow outdoors, and 1.15 to 1.23 in `market` and the hall.

## What each change gains

Time in the caster, over that of the code before it.

| | Waterfront | Aerial | Market | Kitchen |
|---|---|---|---|---|
| **Cut-outs in passes, eight at a time; one texel of a mask that is all hard; no hash unless it decides** | 0.99 | 0.92 | | |
| **The top's nodes depth first** | 0.95 | 0.94 | 1.01 | |
| **Prototypes remembered, a region's flags kept with its open tree, and the next cast prefetched** | 0.95 | 0.96 | 0.96 | |
| **Rows of a fixed length, which spill** | | 0.99 | 0.96 | 0.97 |
| **Candidates listed after all the edge tests** | | 0.97 | 1.01 | 1.00 |
| The top in huge pages (9b95de42) | 0.98 | 0.98 | 0.98 to 0.99 | 0.98 |
| 128 rays at once | 0.94 | | 1.06 | |
| Fused multiply-adds in the edge test's filter | | 1.00 | 1.00 | 1.01 |

To prefetch the regions' records side by side (8f1ee281) saved 2 to 8% on small pages, in `market`, the hall and the forest, and lost up to 4% on huge ones.
The waits at the prefetches halved and the time stayed, so the guess from the figures above was wrong.

Huge pages for the top went again: a fresh one costs milliseconds, at every build. The figures of fitted-top.md include them.
On nodes in the cache, to cross and to push in two passes took 7.2 ns for 6.4, and AVX-512's compress 6.2.

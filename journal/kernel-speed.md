# The kernel's speed

**Topic:** Finding hits. **Question:** What else makes the kernel faster? **Answer:** Removing stalls on narrow stores. Most other ideas lost. **Key number:** 1.07 to 1.10 times as fast

**Decision.** Stalls on narrow stores were removed from the kernel. Most other ideas for speeding it up lost.
**Date:** 2027-01-04. **Status:** in use.

The kitchen was just under its target of 150,000 paths/s/core, and the harbor much slower. The
profile was flat: the regions' trees took 32%, the itinerary 22%, and nothing else over 9%.

There were no hardware counters, and the machine was busy. Each speed is a ratio of CPU time between
programs that shared one core, the median of two or three rounds; trust it to 1 or 2%. The harbor is
1 GB. Except for roulette, each change left all six images the same, byte for byte.

## What won

The samples on single instructions showed wide loads waiting for narrow stores just before them,
which a CPU cannot forward. They were in the sampler's keys, an `optional<float>` in the lights'
walk, copies of the next ray, and every pop of the itinerary's queue. Speeds are cumulative.

| | Kitchen | Coffee | Waterfront | Aerial | Street | Market |
|---|---|---|---|---|---|---|
| The map's nodes breadth first, packed without a branch | 1.00 | 1.02 | 1.02 | 1.02 | 1.02 | 1.01 |
| No stalls in sampler, shading and lights; a guide to the sky's rows | 1.04 | 1.05 | 1.07 | 1.05 | 1.07 | 1.08 |
| The queue scanned a key at a time (aa59f55) | 1.07 | 1.07 | 1.10 | 1.07 | 1.09 | 1.10 |
| Earlier roulette, since undone (160e1bc) | 1.19 | 1.10 | 1.20 | 1.24 | 1.24 | 1.14 |

The queue's scan has three instructions of assembly. gcc turned a masked select into branches, and
finding the least key first and its place afterwards was 2% slower. It went when the kernel came to
trace [many rays at once](many-rays-at-once.md).

## What lost

Each against the code before it, as the range over the six. None was committed.

| | Speed |
|---|---|
| Shadow rays walk a tree in no order, without a sort or prefetches | 0.99 to 1.00 |
| The map's nodes kept as floats, at nearly three times the memory | 1.01 to 1.02 |
| Prefetching a hit's material and UVs | 0.99 to 1.00 |
| A candidate's own box in one vector | 0.99 to 1.02 |
| Prefetching a leaf's vertices with its triangles, from a table of hints | 0.97 to 1.00 |

The last was the best guess, as a fifth of a walk's samples fall on those two loads.

## Roulette

Each cell is the rays cast, and the variance between two seeds, over those of the first row. Pixels
were compressed by x / (x + median) first, so that fireflies do not decide it. The images were about
100 pixels wide with 24 samples, so trust a variance to 5 or 10%.

| Survival, from bounce | Kitchen | Coffee | Waterfront | Aerial | Street | Market |
|---|---|---|---|---|---|---|
| Root of the throughput, 3 | 1, 1 | 1, 1 | 1, 1 | 1, 1 | 1, 1 | 1, 1 |
| **The same, sparing glass** | 1.00, 0.99 | 1.04, 0.82 | 1.00, 1.00 | 1.00, 1.00 | 1.00, 1.00 | 1.00, 1.00 |
| Root, 2 | 0.88, 1.06 | 0.99, 0.97 | 0.86, 0.95 | 0.87, 1.03 | 0.86, 1.04 | 0.95, 1.05 |
| The throughput, 3 | 0.90, 1.11 | 1.02, 0.86 | 0.97, 1.00 | 0.96, 1.02 | 0.93, 1.02 | 0.92, 1.11 |
| Twice the throughput, 3 | 1.04, 0.98 | 1.05, 0.75 | 0.99, 0.98 | 0.99, 1.00 | 1.00, 1.00 | 1.16, 0.89 |

Throughput falls by the square of the index inside glass and comes back on the way out, so roulette
was killing bright paths there. The last four rows allow for that.

Starting at the second bounce gave a better picture for equal rays in five scenes, and a worse one in
coffee than the row above it. An earlier trial ([regions-and-map.md](regions-and-map.md)) called it a
draw, so the gain is small at best, and much of its rise in paths a second is paid for in noise. It
went in (160e1bc) and came out again (6dfa2da): it took `waterfront` and `aerial` to 3.85 rays a path,
and the benchmark's shots are defined to have 4 or more. So the last row of the first table is not the
present speed; the one above it is.

## Other ways to less noise

These were prototypes against 1b1c61a, and none was committed. Each cell is the gain in time to equal error, by relative MSE and then by tone-mapped
MSE, at 480 x 270 and 64 samples, against two references of 512 samples. There was one seed, so the waterfront's figures are rough: a hundredth of its
pixels has 94% of its error. [fireflies.md](fireflies.md) has the clamp and regularization, and [merged-tree.md](merged-tree.md) the later work on speed.

| | Kitchen | Waterfront | Market | Street |
|---|---|---|---|---|
| The light tree's odds times 4 | 1, 1 | 1, 1 | 1.14, 1.17 | 1.25, 1.18 |
| Resampled importance sampling, 4 candidates | 0.85, 0.85 | 0.87, 0.95 | 0.81, 0.79 | 1.26, 1.27 |
| Survival of 4 times the throughput | 1.16, 1.05 | 1.16, 1.00 | 0.92, 0.93 | 0.96, 0.94 |
| Path guiding, with its pilot not counted | 1.55, 1.29 | 2.1, 1.03 | 0.67, 0.67 | 0.90, 0.88 |
| Adaptive tiles, simulated | 1.02, 1.02 | 1.10, 1.11 | 0.99, 1.00 | 1.06, 1.05 |
| Non-local means, guided by albedo and normals | 12, 9.2 | 15, 2.1 | 4.4, 4.5 | 9.9, 6.5 |

All of them can stay deterministic. Only the denoiser gains much on every scene, and it blurs ripples.

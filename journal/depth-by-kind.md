# Depth by the kind of scattering

**Topic:** Shading and lights. **Question:** How can a path have hundreds of vertices without paying credit for them? **Answer:** They spend 65,536ths of its last credit. **Key number:** A path starts with 18 credits, and not 594

**Decision.** Hair, collisions and the starts of walks are counted apart from bounces, and are paid for in 65,536ths of a path's last credit.
**Date:** 2027-01-08. **Status:** in use.

## The problem

Eight bounces leave a cloud a quarter of its brightness. But a path started with a credit for each ray that it could cast, so 32 bounces in hair and 256 in volumes
would have taken 594 credits where it took 18. Every home would have had a 33rd as many paths out, even those that see no hair.

## Options

Only the last was built.

| | Why not |
|---|---|
| Whole credits for the whole depth | As above. |
| A path that runs out goes home for more | It bounds the rays strictly, but costs two hops each time, and takes a walk away from its worker. |
| Halve the credit at each vertex | A home would need a number of thousands of bits for each pixel. |
| A second count, of loans made and repaid | It is exact, but it is the same as one count in smaller units. |
| **Parts of a credit** | |

The sum is still conserved, and light still travels with some of it, so the argument of `spec/attempts.pml` is unchanged. What a ray holds follows from its counts, so it
carries no number. A shadow ray has one bit. Whole credit is sent in as few bytes as before. Of 60 random scenes, all kept their bits.

## What it costs

A credit no longer stands for at most one ray. So three things bound memory in its place. A turn whose outbox is full puts its long paths back in the inbox. A home whose
long paths crowd it may cut its window to one path. And shedding remains the last resort.

## Long paths

- A throughput has 13 bits under its largest channel. Rounded to nearest, a channel of 0.1 that is multiplied by 0.999 never changes. Minor vertices round by chance.
- A ray cone grew by 0.25 at each vertex. Minor vertices stop widening it at 1.
- Roulette by the root of the throughput has a fixed point at the albedo, so weights stay bounded. It only had to count all kinds of vertex.

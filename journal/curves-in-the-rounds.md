# Curves are steps of the caster

**Topic:** Finding hits. **Question:** Does a tree of curves need a walk of its own? **Answer:** No: its nodes and leaves go on the ray's one stack, and take their turns with all other steps. **Key number:** Fur is 1.1 to 1.2 times as fast

**Decision.** A ray that comes to a tree of curves pushes its root, and the caster's rounds do the rest. The leaves of moving triangles are prefetched in two steps, as those of still ones are.
**Date:** 2027-01-10. **Status:** in use.

## The problem

Curves were 35 to 58% of the production harbor's furry shots. They had [a walk of their own](curves.md#the-tree), with a stack of 17 KB for each ray, in which eight rays took turns and each took up to four boxes at once.
A ray of `fur` entered 2.1 trees, and opened 12.8 nodes and 4.6 leaves in 9.2 turns. So a turn had about two boxes, and its three loops each ended on a branch that could not be predicted.
Rays also waited outside a tree until 24 had gathered.

Two kinds of load were not prefetched at all.

- A segment's two points are 32 bytes at each of two keys. Only the first and the last cache line were fetched, so a pair that straddled two lines often missed.
- A leaf of moving triangles had no prefetch, for its records or for their vertices. Those leaves were 6% of `fur`.

## The design

A curve's boxes are measured along a line of the tree's own, which has unit length and starts near the tree. Their entries are now converted to distances along the ray, and rounded down. They can then share a stack with every other box,
and a hit removes all that lies beyond it. A ray is in only one tree of curves at a time, since what the tree pushes is popped before anything else. So each search keeps one `CurveRay`, of two cache lines.

The separate stack, its loop over eight rays and the wait for company are gone. A caster's meter now counts the nodes and leaves of curves too.

## Figures

These are the three changes together, which were not timed apart. The method is that of [cheaper-paths](cheaper-paths.md), and the sums were equal.

| Speed | `fur` | `regatta` | `tavern` |
|---|---|---|---|
| Over the [probe](probing-instances.md) alone, on a busy Zen 4 | 1.22 | 1.13 | 1.09 |
| With the probe, over 20354d84, on a quiet Zen 3: two runs | 1.11, 1.15 | 1.13, 1.07 | 1.07, 1.11 |

## What lost

A leaf's points are still late for about 6% of `fur`, although all are now prefetched. The guess was that a round's burst of prefetches overflows the core's queue. To spread them among the tests of other leaves gave 1.00 in `fur`.
The same for triangles gave 1.08 in `uneven` on the busy machine, and 1.00 to 1.02 on the quiet one. It was a few lines, and was not committed.

## What is left

The exact hit is 9% of `fur` and more of `tavern`, whose rays make 3.6 such tests for 1.2 hits. A round has about four, which is too few to fill lanes of doubles.
Eight-bit copies of a leaf's points would cut its 20 cache lines to 3, for a fifth more bytes a hair.

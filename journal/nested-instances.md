# Instances stay nested

**Topic:** Finding hits. **Question:** What does a forest cost? **Answer:** A cut prototype may list instances, eight deep, and a ray carries one composed pose. **Key number:** 10¹¹ leaves in 117 KB

**Decision.** A nest is a cut prototype whose parts list instances. The bake never multiplies nests out. The USD importer chooses which of a stage's
levels become nests, and multiplies out the others. **Date:** 2027-01-08. **Status:** in use.

## The problem

The importer gave the world an instance for every leaf. Three levels of 100 baked to a million instances and 122 MB, and a forest could not be baked at all.

## The design

- **A nest has only instances.** A prototype's own meshes become one more member. So a nest is cut, placed, replicated and sent to a worker's
  bake as the world's list is, and no format or message changed.
- **A ray carries one pose, at any depth.** Entering a member composes its pose with the nest's, by one rounded formula, and the ray is taken into the
  member from the world. So an errand or a hit is no larger than before, and shading, kept hits and the wire know nothing of depth.
- **That pose is rounded in the world, but the member's box is tested in the nest.** The two can differ by a float's step there. A scene is wide before that
  reaches a 256th of a mesh, so each member's box grows by as much. A wide scene keeps what the rounding added, and a nest too large for its own floats makes its scene wide.
- **The survey keeps the members on disk,** and goes over each nest once the nests in it are done: for its hull, its tolerance, its bounds and its counts.
- **A level stays a nest if that saves over 1,024 instances,** or a million if it is [very wide](bugs/far-nest-is-misplaced.md), and it has more than four members. If the nests are then too deep or too many, that threshold doubles until they are not.
- **Emitters are lifted out** while the light table could hold them, since a row has one leg of motion and the id of one instance of the world. That costs no more than the
  table does. Rows for chains of poses were not built: they would help only scenes in which most emitters have no row anyway.
- **Nests that overlap without end are refused.** Six levels of 100 in one spot take a few lines, and one ray would take hours. The survey estimates the
  instances that a line crosses from the areas of their boxes.

## Figures

Leaves on branches on trees, 100 of each, turned at random. The larger forest has two more levels of 324, and is wide.

| | Source | Baked | Bake, of which 0.5 s starts USD |
|---|---|---|---|
| 10⁶ leaves, multiplied out (102263c7) | 21 KB | 122 MB | 1.9 s |
| 10⁶ leaves | 21 KB | 42 KB | 0.6 s |
| 10¹¹ leaves | 52 KB | 117 KB | 0.7 s |
| 10¹¹ leaves, whose leaves and branches move | 58 KB | 150 KB | 0.6 s |
| 10¹² cubes, by six levels of native instances | | 67 KB | 0.8 s |

A nest of 1.7 million trees takes 196 MB, and 11 CPU seconds to bake. Eight workers of 128 MB gave one process's bits, and did so again with one of them killed.

## Tracing is slower than in the flat scene

CPU seconds for 480 × 270 × 8 paths, one run each on a busy machine. The flat million takes about 3.2.

| Bounds of an instance of a nest | 10⁶ leaves | 10¹¹ | 10¹¹, moving |
|---|---|---|---|
| Its box, turned | 8.9 | 13.9 | 16.3 |
| **Its envelope** (`bake/hull/envelope.h`) | 5.5 | 10.3 | 14.2 |

A turned box of a round thing is half as wide again, so rays entered twice the branches that they had to. The pictures are equal bit for bit. What is left is the cost of entering an instance,
which was two fifths of the time. A moving member adds its whole box to the envelope, and gains less. Filling the envelope took half of a large bake, until members whose boxes add nothing were passed over.

## Wrong guesses

- **That the translator already read each prototype once.** It did, but it first walked every copy of nested native instances: to look for payloads, old rigs and variants, and inside USD's own `FindLoadable`.
  Six levels of 100 never ended. Point instancers hid that. Those walks now enter a prototype once, and a collection's binding makes an instance be read afresh only if it names something inside.
  Every copy is still walked under a `SkelRoot`, and under a binding to a collection that is an expression or that reaches inside at each level.

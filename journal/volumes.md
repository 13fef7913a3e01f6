# Volumes

**Topic:** Importing and baking. **Question:** How is a grid cut among workers without changing a bit? **Answer:** A collision in a brick is an ordinary hit, and a shadow ray carries a set of threads. **Key number:** A cloud in 0.17 of Cycles' time

**Decision.** A grid is a prototype whose primitives are bricks of 8 x 8 x 8 voxels. A collision is an ordinary hit, and a shadow ray carries a set of
threads that volumes cut. 2027-01-08; in use.

**Since this was written,** rays leap through [macrocells](macrocells.md) of bricks, and no longer draw a number in each brick.

## The problem

A grid may be larger than a worker, and no bit may depend on where it is cut. Tracking that restarts at a region's border breaks that. Worse, a ray may
search regions in any order and a leaf twice, so a shadow ray can neither multiply transmittances nor add optical depths.

## The design

- **Collisions.** Each brick does delta tracking under its own majorant, with numbers keyed by the ray, the instance and the brick. Poisson processes add, so
  the nearest of the bricks' first collisions is the first collision in all of them. Overlaps, instances and cameras inside need no stack, and the caster, the
  wire and kept hits need nothing new.
- **Shadows.** A shadow ray has eight threads in each colour, and a collision cuts one. The union of sets is idempotent and has no order. Direct light is tracked at eight times the rate,
  a thread at a time, which leaves an eighth of the variance. Indirect light cuts all eight at once, and so stops at its first collision.
- **Colour and glow.** Rays collide at the rate of the densest colour, or at a rate that gives a glow about six collisions. The path then scatters or crosses, by chance. A crossing is
  no bounce, so a wall behind a flame keeps its depth and its alpha. It pays credit as a minor vertex does.
- **Materials.** A shader is a sum of layers, each of which is one field times constant coefficients, with bricks of its own. The kernel knows one field, and no program.
- **Velocity.** The field is moved in the bake, to keys that are a voxel apart. Two apart failed the test of a swept edge. Each key is a layer that fades in and out with the ray's time, so the kernel pays one factor, and the scene a copy a key.
- **The bake.** A brick is an item like a triangle, with the heft of 48, so that every bound in items still bounds bytes. Bricks are split by their centres, and none is stored twice.
- **OpenVDB** is in a child program, which streams cubes. A file that crashes the library is a message.

Thought through, and not built:

| Option | Why not |
|---|---|
| Optical depth summed in integers | It needs each brick counted exactly once, which the caster does not promise. |
| Retracing a shadow ray, as through panes | It would cast every shadow ray in smoke twice. |
| A DDA over each region's bricks | It would save some of the 35% that traversal takes, but needs an index for sparse and overlapping grids, and the target was met without it. |
| Looking back along the velocity at render time | That reads other bricks, which may be on other workers. |

## Figures

All are single runs, in CPU time, on a busy machine of 32 cores.

`bench/equal_noise.py cloud --size 48 --spp 32 --threads 4`: a white cloud of optical depth 30 and anisotropy 0.85, under a sun and a sky.

| | µs a path | Relative variance | Mean |
|---|---|---|---|
| Ferry | 26.5 | 4.36 | 0.500 |
| Cycles 4.5 | 274 | 2.54 | 0.503 |

So Ferry reaches a given noise in **0.17** of Cycles' time. Cycles marches its shadow rays, which is smoother and far slower.

**Roofline.** A path in such a cloud has about 37 rays. By estimate, a ray needs about 7 nodes, 2 leaves, 3 bricks, 2 lookups and half a vertex's shading: some 1,200 instructions, or 0.15 µs
with no stall. That is 6 µs a path, so Ferry is at about a quarter of it. The profile: tracking shadows 26%, tracking paths 13%, the leaves' slab tests 12%, nodes and instances 21%, and shading and the rest 28%.
Tracking is scalar, each step is a branch that cannot be predicted, and a lookup is a cache miss that nothing hides. Interleaving rays there, as the caster does for triangles, is the next step.

A like cloud of 172,000 bricks, from a file of 126 MB, bakes to 249 MB in 8 CPU seconds under `--memory 128MB`. On four workers of 192 MB, 160 x 120 x 16 paths took
1.37 times the CPU time of one process, with 2.9 hops in a path's 37 rays, and gave the same bits.

## Wrong guesses

- That OpenVDB's delayed loading bounds memory. A leaf stays once it is read, and an accessor reads every leaf that it only passes. That cloud took 530 MB, and 90 MB once only copies of leaves were read.
- That the library notices a damaged file. One whose tree was overwritten read as an empty grid. The reader now checks the grids' ends and their counts of voxels.
- That a voxel can look back along its own velocity. Caches have none ahead of the smoke, and a moving box lost three fifths of its alpha. Velocities are now carried forward first.
- That only surfaces reach the code for lights that lie on them. The random scenes found a collision within a light's margin.

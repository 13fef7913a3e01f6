# Exact hits

**Topic:** Finding hits. **Question:** How is a hit the same on every machine? **Answer:** By Ferry's own triangle test, which no tree can change. **Key number:** No leak in 12 M rays, against Embree's 13,538

**Decision.** Ferry has its own triangle test, whose result no tree, partition or CPU can change. It does not use Embree.
**Date:** 2027-01-04. **Status:** in use. A sliver has since gained [a fourth step](slivers.md).

A ray must find the same hit however the scene is cut and whichever machine traces it, or two copies
of a sample would differ and no ray could be traced again.

## What was settled before any code

A city of 15.2 M triangles, with duplicates, slivers and huge ground triangles, and 13 M rays, 5 M of
them aimed at edges or lying in planes.

Stock Embree 3.13 is not reproducible. Cutting the city into 400 parts changed 302,000 of the 13 M
results, and the triangle that 5,273 of 8 M ordinary rays hit. The same binary, with its instruction
set pinned, gave different hits on Intel and AMD.

| Option | Mismatches with C | Leaks in 12 M | Diffuse rays, M/s | Bytes a triangle |
|---|---|---|---|---|
| Embree, robust mode | | 13,538 | 1.59 | 85 |
| A: that, with a filter to break ties | 646,000 | 1.45 M | 1.20 | 85 |
| B: Embree's tree over our test, padded by trial | 0 | | 1.05 | 37 |
| **C: our tree and our test** | 0, with brute force too | **0** | 1.35 | 28 |

C defines the hit without any tree: `geometry/triangle.h` has the words. Each part is needed. Without
the triangle's own box, 401 of 2.6 M rays disagreed with brute force; without its padding, 216,000
leaked; rejecting a t outside the box, in place of clamping it, leaked 353. Ordinary rays showed almost
none of this, so the tests aim theirs.

## Departures

Speeds below are ratios of CPU time between programs that shared one core of a busy EPYC, on the
kitchen at 8 bounces: the median of six pairs. Separate runs there differ by up to 60%; pairs by 2%.

### t comes from the plane, in double

Woop's t is a mean of the corners' depths in float, so its error grows with the triangle: a millimetre
on a 20 km ground. A ray must start further than that from the ground, and a 1 cm object then floats.
These are the spawned rays of `hit_test.cpp` as of 072ece5, about 192,000 a scene, half of them grazing.

| | Offset on a 20 km slope | Self-hits: level scene, tilted | Speed |
|---|---|---|---|
| Woop's t (f29c053) | under 0.01 mm | 2,998 and 11,451 | 1.03 |
| The same, with an offset of 2^-22 of the triangle's size | 5.3 mm | 19 and 18 | |
| **The plane, in double** | under 0.01 mm | **0 and 0** | 1 |

Only triangles that pass the edge test pay, 3.7 a ray. Putting their three axes in the lanes of one
register cut 4% of all instructions and no time, so the scalar form stays.

Longer runs found 3 self-hits in about 26 M rays. Each left within 2e-8 radians of its surface, where a
float direction has no side.

### The edge test is in double too

Floats gave a ray near the diagonal of [a vast floor](bugs/vast-floor-moves-its-hits.md) to the wrong triangle. They now decide only where their error cannot matter.

### Our own builder

The plan was Embree's `rtcBuildBVH`. Hits do not depend on the tree, but blob ids do, and Embree picks
its code by CPU. We did not test whether its trees really differ; a builder of 170 lines removes the
question and a library. Both fed the same collapse to eight-wide nodes, on the kitchen's regions.

| | Build, M triangles/s/core | Tracing |
|---|---|---|
| Embree, medium quality (4c6328c) | 2.0 | 1.000 |
| **Binned, 16 bins** | 4.3 | 1 |

The images were the same bit for bit. Embree's figure includes copying its tree into ours, and trees
as small as a region's are not what it is made for.

### The id is folded into 64 bits

(instance, mesh, index) takes 20 bytes, in a ray that should take 48. Two triangles with one id matter
only if they lie at exactly the same t, or if both emit, as the light table is searched by id. A 200 MB
harbor draws 15,050,616 triangles and no two share an id. By arithmetic, a scene that draws 2e9 has about
one chance in ten of one such pair, and that pair would also have to meet.

The first fold was `scramble(instance) + scramble(mesh) + index`, which gives instance 1 of mesh 2 the
ids of instance 2 of mesh 1. It showed up as 30 false self-hits in 192,000. The instance now has a factor.

### Instances

These were reasoned and not measured. `hit_test.cpp` now compares 120,000 aimed rays with a scalar
brute force, in six cuts each: prototypes whole and cut into regions of 600 bytes; mirrored, sheared
and squashed to a hundred-thousandth; at scales of 1e-5 to 1e6, and 500 km out. None differs, and none
leaks from a closed mesh.

We broke the code in eight ways to see the tests fail, and one passed: leaving out the map's clamp into
an instance's box. It takes a very flat instance seen from very far away, which the test now has.

## The compiler changed the bits

gcc and clang disagreed in 8 pixels of 5,917 at 64 samples, with `-ffp-contract=off`. Linking one of
clang's objects at a time into gcc's program led to `shade.cpp`. gcc 12.2's vectoriser compiles two
neighbouring `double(float(x))` to a plain copy. The disassembly showed a second fault: fused
multiply-adds in both importers, which would have changed scene ids. gcc now runs with
`-fno-tree-vectorize` (97fa9a9), and `tests/base/compiler_test.cpp` fails without it.

## Limits

Floats are 3 cm apart 500 km from the origin. The baker moves the origin to a scene that lies far away
as a whole. One that has detail at both ends is a [wide scene](wide-scenes.md).

# Where primvars lie

**Topic:** Importing and baking. **Question:** Where do primvars lie? **Answer:** In the two sets of uv, or else in a texture that the second points into. **Key number:** No record grew

**Decision.** In a vertex's two sets of uv if they fit, and otherwise in a texture of floats that the second set points into. An instance's number in such a table is a part of its id.
**Date:** 2027-01-08. **Status:** in use.

**Problem.** A [network](networks.md) may read uv, a rest position, a colour and a few masks. A vertex has four numbers. Each instance's colour was one of 16, each with a copy of the prototype.

**Options.** Only the last was built.

| | |
|---|---|
| More attributes in the regions | The baker's triangle is a record of fixed size, which is spilled and sent as it is. Twelve more numbers would take it from 112 bytes to 256 in every scene. Moving triangles, curves and the packing would each need them too. |
| Several numbers of 16 bits in the second set | Too few, and too coarse for a rest position. |
| A table with a row for each vertex | The smallest, but shading would need each kind of primitive's corners and weights, and a UDIM cut makes new vertices. |
| A table with a square for each quad, and a row for each strand | Its places interpolate as uv does, so deformation, sweeping and UDIM cuts need no change. It is paged, within the cap, and costs nothing where it is not read. |

The price is that a tabled mesh shares no vertex between quads, and that each run of 8,192 triangles has a texture and a material of its own.
Sixty-four subdivided balls bake to 8.7 MB with an image, and to 17.3 MB with vertex colours as well.

**Instances.** A member for the number would have grown the record of every instance, and of every ray that carries one. The id had bits to spare: an even id has the number in 24 of them.
That leaves 32 of hash, which the leaves of one multiplied-out tree would exhaust, so the baker tells such instances apart by their poses too. Nested instances take the inner number, or else the outer.
Up to 16 values are still copies of the prototype, since a constant costs nothing at a hit, and can glow as a sampled light.

# pbrt's area lights go in the shot

**Topic:** Importing and baking. **Question:** Are pbrt's area lights baked? **Answer:** No: they go in the shot. **Key number:** Moving one changes 130 KB, against 2.5 MB

**Decision.** The pbrt importer puts area lights in the shot, and not in the baked geometry, so moving one needs no new bake.
**Date:** 2027-01-04. **Status:** in use.

An artist moves a light and submits again, and that should send next to nothing to the farm. In
pbrt an area light is a shape like any other, so the plain reading is to bake it as emissive
triangles. The other is to lift it out of the geometry, into the shot.

Both ways are in the importer (e2bf9dd), because an emitter with a texture or a gloss has to be
baked. To compare them, each scene's emitters were given a trace of diffuse transmission, which
forces the baked way. Renders were at the size of pbrt's reference, with 32 samples and 8 bounces,
once each on a busy machine. Error is the RMS difference from the reference after x / (1 + x). Then
the first light was moved by 1 cm, and the scene baked again.

| Scene | Lights | Paths/CPU s | Error | New blobs after the move |
|---|---|---|---|---|
| cornell-box | in the shot | 328,000 | 0.0079 | the index, 1.3 KB |
| | baked | 311,000 | 0.0079 | 2 of 2, 4.2 KB |
| kitchen | in the shot | 90,000 | 0.0565 | the index, 130 KB |
| | baked | 92,000 | 0.0565 | 14 of 314, 2.5 MB |
| veach-mis | in the shot | 486,000 | 0.0235 | not measured |
| | baked | 181,000 | 0.0253 | not measured |

The shot wins. The picture is the same, and no region changes. Baked, two moved triangles changed 13
of kitchen's regions; but the larger cost is that finding them takes a whole bake. A sphere in the
shot is also a true sphere and one light, where baked it is thousands of triangles in the light tree.

The price is that every worker holds the shot and tests every ray against its lights. So there are
caps: 1,024 faces a mesh, 16,384 triangles, 131,072 spheres and disks. They were chosen, not
measured. A file of 100,000 sphere lights baked in 0.8 CPU s and 57 MB. Past a cap, the order of the
file decides which lights are baked, and files that differ in those no longer share all their blobs.

## Ids

Regions hold mesh and instance ids, so an id must not move when a light is added. It is a hash of
what the shape is (its arrays, or its PLY file's name without the folder), its transform and its
object. Exact duplicates need telling apart, which takes a memory of the ids given out, and a set of
them would grow with the scene. A Bloom filter of 2 MB does instead: an id is used only if the filter
is sure that it is new, and otherwise the next choice is tried. Ids stay unique at any count; past a
million or so shapes, more and more of them depend on what came before.

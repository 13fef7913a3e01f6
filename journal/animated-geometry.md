# Animated geometry, and compressed glTF

**Decision.** Each frame of an animated file is a scene of its own, pushed under the same name as the frame before.
**Date:** 2027-01-05. **Status:** in use.

**The problem.** `--frames` could move only the camera and the lights. A sequence should cost the farm only what moved.

**One scene that holds all the frames** was thought through and not built. Regions, the map and the rays would each have had to learn of time, and a change
to one frame would have changed the id of all. A push already [bakes and sends only the cells that an edit touched](baking-on-the-farm.md), and leaves the other
regions on the workers that have them. So a frame is treated as an edit of the frame before, and no worker knows of animation.

A scene from Blender had a bending limb and a rising head beside a still car and floor: 836,000 triangles, 60 MB. These are its 24 frames on four workers, in one run
on a busy machine. Frame 17 had the bits of `ferry render` in both formats, and a worker was killed early in the USD run.

| | Sent | Baked by the workers |
|---|---|---|
| The first frame, from glTF | 57.3 MB | 59.8 MB |
| Each later frame, from glTF | 11.5 to 11.7 MB | 0.7 to 1.0 MB |
| Each later frame, from USD | 12.0 to 12.3 MB | 1.2 to 1.5 MB |
| The frame in which the worker died | 23.5 MB | 15.9 MB |

**What falls short.** Of what each later frame sent, 10.9 MB was the index, which is sent whole. It is that large here because the car has 89,000 emissive triangles, and the light
table is part of it. In a scene with two emissive triangles, a later frame sent 3.5% of the first. The client also reads the whole file again for each frame, so a frame here took
4.5 s. `ferry render` has no cache of baked cells, and bakes each frame whole.

**Two traps.** Interpolating between two equal keys can change the last bit, which would send a still object again, so equal keys are not interpolated. And
each frame leaves a scene with no name, which the farm kept for a day, though it holds only 1,024. It now keeps them for ten minutes once it is half full.

## Draco and meshopt

Both libraries decode a whole mesh or buffer view at once. Ferry writes the result to a scratch file, so the rest of the importer reads it by range as before.

Debian's meshoptimizer has one approximate instruction, a reciprocal square root, whose bits differ between makers of CPUs. Disassembling the library found it
in the octahedral filter for normals, so Ferry undoes that filter itself. Draco and OpenSubdiv have no approximate or fused instruction. The ToyCar sample, compressed by
gltfpack and by Blender's Draco exporter, looks as the original does. Neither decoder crashed on 10,000 damaged files.

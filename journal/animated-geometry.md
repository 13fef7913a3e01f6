# Animated geometry, and compressed glTF

**Topic:** Importing and baking. **Question:** How does geometry move from frame to frame? **Answer:** Each frame is a scene, pushed as an edit of the one before. What is animated has regions of its own. **Key number:** The workers bake 1 to 6% of a scene for each later frame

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

## The set apart from the action

**The problem.** One k-d tree held everything, so twenty walkers changed a quarter of a set's regions in every frame. And with the shutter closed, a rigid groom was placed in the
world, and so was new in each.

**Decision.** An importer says of each mesh and instance whether another frame may change it. Those get a second k-d tree in the world's space (`bake/set.h`). Regions could overlap
already, so the index, the workers and the rays know nothing of it, and the pixels are those of one tree. A rigid mesh or groom of 2,048 points or more becomes an instance, which
rounds otherwise. Both answers come from the source alone, so no scene depends on which frame was pushed first.

Two others were thought through and not built. A prototype for all the action would cost each ray a transform, and change the bits. Comparing a frame with the one before would make a
scene's id depend on its history.

These are of `ferry push --time N` to four workers, in one run each on a busy machine. Frame 3 cost about what frame 2 did.

| | Sent | Baked | Wall | The client's user CPU |
|---|---|---|---|---|
| `bench/walk.py`, over 4 M triangles: frame 1 (69958a9c) | 125 MB | 78.6 MB | 3.7 s | 7.1 s |
| Frame 2, one tree (69958a9c) | 28.4 MB | 17.9 MB | 2.0 s | 5.5 s |
| **Frame 2, two trees** | 3.0 MB | 1.7 MB | 1.7 s | 5.9 s |
| A room from Blender, with a skinned figure and 60,000 rigid hairs: frame 1 (69958a9c) | 16.3 MB | 17.8 MB | 2.7 s | 3.8 s |
| Frame 2, one tree (69958a9c) | 15.9 MB | 17.2 MB | 2.6 s | 3.8 s |
| **Frame 2, two trees** | 1.4 MB | 1.0 MB | 1.9 s | 2.9 s |

The second tree and the instances were not measured apart, and nor was the speed of tracing.

**What falls short.** A next frame was to be ready in a third of a first push's time, and takes 45% and 70% of it, because the client still reads and hashes the whole set. A material
that is animated, and a far place of a wide scene, still change the regions that they are in. The set is shared only on disk: each frame reads its regions again, and fetches its own replicas.

**Written, and not in use** (8d75b9c6). There the region pool goes by content, one `Replicator` is the steward of each region that scenes share and lends its replica to the others, the
leader counts a shared set once, and `--frames` reads up to four frames side by side. It compiles, and the older unit tests of replicas, scene memory and turns pass. Its three
new tests of the worker have not yet passed, and it has run neither on a farm nor in the simulator.

## Draco and meshopt

Both libraries decode a whole mesh or buffer view at once. Ferry writes the result to a scratch file, so the rest of the importer reads it by range as before.

Debian's meshoptimizer has one approximate instruction, a reciprocal square root, whose bits differ between makers of CPUs. Disassembling the library found it
in the octahedral filter for normals, so Ferry undoes that filter itself. Draco and OpenSubdiv have no approximate or fused instruction. The ToyCar sample, compressed by
gltfpack and by Blender's Draco exporter, looks as the original does. Neither decoder crashed on 10,000 damaged files.

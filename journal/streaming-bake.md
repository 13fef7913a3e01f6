# Baking within a fixed memory

**Topic:** Importing and baking. **Question:** How is a scene larger than memory baked? **Answer:** Cells are divided on disk, and each task waits for its memory. **Key number:** 40 M triangles in 82 MB

**Decision.** The baker divides cells on disk, and each task waits until its memory is free.
**Date:** 2027-01-04. **Status:** in use.

A scene ten times `--memory` must bake within it, on all cores, when every file spans the scene.
Figures are from a 32-core virtual machine on ext4 that other work kept busy, so they are CPU time,
the kernel's included. `bench/bake.py` repeats the last table.

## The shape

1. Meshes go to scratch as loose triangles in double precision, 128 bytes each, because the origin
   is not known until the last has arrived. Images wait undecoded.
2. Images, then whole prototypes, are baked in parallel. Each task names its memory and waits for it.
3. One pass rounds to scene space and fills the light table.
4. Cells too big for a thread are divided on disk, six levels a pass ([partition.md](partition.md)).
5. Threads load cells and bake them, with the code that bakes in memory.

Memory and threads decide only where step 4 hands over to step 5, which changes no blob.

## Where the time went

35 M triangles of terrain, `--memory 128MB`, 32 threads, with no importer:

| | User s | Kernel s | M triangles/s/core |
|---|---|---|---|
| Punch a hole for each batch that was read; write under the pile's lock (7272253) | 38 | 44 | 0.43 |
| Reuse the space; write outside the lock; spin briefly (4aa402a) | 35 | 22 | 0.62 |
| Divide several cells at once, with samples no bigger than needed (464215b) | 26 | 15 | 0.86 |

Punching holes looked free. It was a tenth of the profile, and waiting for locks was a sixth. The
price of reuse is that scratch keeps its peak size until the end, beside the growing scene.

4 M meshes of two triangles took 10 CPU seconds to take in. A spinning lock made that 15. A batch
for each thread, and no lock, made it 1.3.

## The allocator broke the promise

Every task stayed within its share, the test at 64 MB passed, and the benchmark at 128 MB peaked at
132 to 155 MB in four runs of five (3d160c0). glibc gives each thread a heap and keeps what is freed
there. Write buffers were made by one thread and freed by another, and all 32 threads took turns at
work that the budget let only some do at once, so the peaks of the heaps added up.

Now a step runs on no more threads than its budget can keep busy, buffers stay with the thread that
made them, and free memory goes back between steps (d93b976). Four runs peaked at 69 to 73 MB. With
128 threads the peak was 102 MB. The same scene took 55 MB of 64, and 143 MB of 256.

## The index

The map's BVH is built in memory after all else, at about 3 KB a region. With 64 KB regions, a scene
ten times 128 MB peaked at 151 MB there. The builder now keeps no plan for a leaf, and the baker
counts the index against `--memory`: by an estimate before it builds regions, and again after. If
there is no room, the error gives the figures.

## No slack at 40 MB

The test that bakes 18 M triangles in 40 MB failed now and then. Polling `VmHWM` showed that every
run went over: `getrusage` reported up to 3 MB less. Code and libraries were 14.5 MB, as allowed for.
The rest had three causes.

- A region's 16 boxes stayed in the vector that they were merged in, with room for 64 or more. The
  heap crept up by several times the 600 bytes a region that were counted.
- The map's BVH came on top of that, and kept 48 bytes of costs for each node. Only the parent needs
  them, so it now keeps 9 bytes of choices. The binary tree's nodes are reserved at once.
- With 32 threads, each took turns and kept a heap. A bake now has a thread for each 2 MB of working
  memory and a heap for each 16 MB of `--memory`. The threads' cap alone peaked at 34.2 MB in one
  run; with two heaps it was 31.0, and with one 31.2, for the same CPU time.

The budget also starts from what the process has resident, and not from a constant, so a larger
program leaves less to work in. `ferry render` does the same: its test at 48 MB went from 42.2 to
37.2 MB. Polled peaks, on a machine with a load of 40 to 140; the scene's id is unchanged:

| Threads | Before (2 runs), MB | CPU s | After (6 runs), MB | CPU s |
|---|---|---|---|---|
| 2 | 40.4 to 40.7 | 24 to 26 | 31.0 to 32.8 | 23 to 27 |
| 4 | 40.9 to 41.9 | 25 to 26 | 31.0 to 32.4 | 24 to 26 |
| 32 | 46.7 to 46.9 | 32 to 35 | 30.9 to 32.6 | 26 to 27 |

## Lights

The table keeps the brightest 131,072 in bounded memory. Instances could offer far more than there
is time to look at, so emissive prototypes share one table's worth, and each offers its brightest
triangles, at least two an instance. The rest are found by BSDF rays alone.

## Figures

`ferry bake --memory 128MB`, whole command, at b28166b:

| Scene | Threads | M triangles/s/core | Peak |
|---|---|---|---|
| 40 M triangles in 16 files that each span it, 1.4 GB baked | 8 | 0.84 | 68 MB |
| | 32 | 0.73 | 82 MB |
| Kitchen: 1.4 M triangles, and 40 MB of textures | 8 | 0.65 | 62 MB |
| | 32 | 0.47 | 60 MB |

## Not bounded

Materials, images and prototypes take about 600 bytes each, which is checked against all of the bake's memory
as they come, while the importer has its own share. Each batch on disk takes 16 bytes of memory. A tiny mesh of a prototype can be a batch of
its own: 2 M of them, dealt in turn to 10,000 prototypes, took 53 MB.

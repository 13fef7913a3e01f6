# Baking on the farm

**Topic:** Importing and baking. **Question:** How do the workers bake a client's file? **Answer:** The client deals triangles into cells, and sends only the cells that changed. **Key number:** A 1% edit sends 3 to 9% of the first push, in the median

**Decision.** The client reads the source and deals its triangles into cells. The workers bake the cells, and only cells that have
changed are sent again.
**Date:** 2027-01-04. **Status:** in use. [many-readers.md](many-readers.md) replaces the four readings of the source.

No machine may need room for the scene, no server may open a client's path, and after an edit to 1% of
the geometry in one place, under 10% may be sent, baked or copied again. The code is `src/bake/plan/bake_plan.cpp`,
`client/bake/farm_bake.cpp` and `worker/bake/bake_service.cpp`; [protocol.md](../docs/protocol/data.md#a-bake) has the steps.
All figures are from a 32-core machine under a load of 60 to 90, so only bytes and CPU time mean much.

## Who deals the triangles into cells

| | After an edit | What the farm keeps |
|---|---|---|
| Send the source in file order; workers shuffle it into cells | If a file's faces or meshes are in no spatial order, a local edit changes every piece | The source, and the shuffle's output if that is not to be repeated |
| The same, but each cell reads the pieces that overlap it | The same; and where every file spans the scene, every cell reads everything | The source |
| The client sorts on its own disk | Only changed cells are sent | Nothing, but the client needs room for the scene |
| **The client deals as it reads, and reads again** | Only changed cells are sent | A receipt for each task |

Only the last was built; the others fail a requirement on paper. The client is the only one who can read
the source, so it touches each triangle anyway, and a walk down ten planes adds little. Each triangle then
crosses the network once. The workers do the rest of the partition, the welding, the BVHs and the texture pages.

The price is four readings. The kitchen cost the client 1.8 CPU s to push and 1.0 s when nothing had changed,
against 1.4 to 1.7 s for the whole of `ferry bake` (6350ed3). **So the farm saves room, and not yet the client's time.**
Sampling while surveying would save one reading, and sending while summing another on a first push.

## One baker

A cell's plane depends only on its 512 lowest-ranked items ([partition.md](partition.md)), so a sample gives the
top of the very tree that a bake in memory would grow. `Survey`, `Inventory`, `CellTree` and `bake_cell` serve both;
`Baker` keeps the items on disk between them, and `BakePlan` reads them again. Scene ids are equal, and tested so.

A task's key is a sum of its items' hashes, so it does not depend on threads or on how chunks were cut. The
worker takes the sum again. That catches a file that changed between readings, and a client that would file one
thing's regions under another's key by mistake. The hashes are not proof against forgery, and nor are blobs' ids.

## What an edit must not rename

Ids were (mesh, index). Removing one face renumbered the rest of its mesh, an inline mesh's id was a hash of all of
it, and a glTF mesh's covered its bounds. Each changed every region of a huge mesh. Naming runs of triangles by
their content fails for shuffled faces, and counting within cells of a grid needs memory that grows with the mesh.
So a triangle is named by a hash of itself and its material, and an instance likewise (ab6b040). Exact copies become one.

Regions are no larger: they keep 32 bits of the name, which only settle ties in distance and draw cut-outs. Two
neighbours share them once in 4 billion, and a hash of their corners then [settles the tie](bugs/triangles-that-share-a-name.md). A
light keeps all 64, to find its row in the table.

## What an edit must not move

The first farm to run had 25 of 72 edits over 10%, and up to 29% (6350ed3). There were two causes.

- The grids that planes snap to were all shifted up by a third of a step, so they did not nest. In an even cell the
  next plane lay at three quarters, which was just the limit that a plane could not pass. They now nest.
- A task's key had its cell's depth and all six planes. One edit changed 41 tasks and only 15 regions. Planes that
  clip nothing, and splits that clip, are now left out.

Region bytes changed by 20 edits, in local bakes; the worst, and the number of regions:

| Grids | Least share | Coffee, 32 KB | ToyCar, 16 KB | Terrain, 32 KB |
|---|---|---|---|---|
| not nested (6350ed3) | 0.25 | 14.7%, 494 | 13.5%, 476 | 6.0%, 348 |
| nested | 0.25 | 8.9%, 479 | 11.7%, 471 | 4.7%, 310 |
| **nested** (cbfa5e5) | **0.1** | 9.1%, 541 | 7.9%, 540 | 4.4%, 321 |
| nested, and the axis by the coarsest grid | 0.1 | 8.2%, 528 | 7.6%, 540 | 4.4%, 328 |
| the same | 0.03 | 7.4%, 577 | 6.7%, 585 | 4.5%, 341 |

The choice costs the kitchen 4% more regions and a 200 MB harbor 8%. Region visits changed by -3% in the kitchen,
-3% on the waterfront and +3% in the market. Keeping the last version's planes would make this a bound and not
a likelihood, but then a scene's id would depend on its history. It was not built.

## Figures

`bench/rebake.py` at c7036df: four workers, 20 edits each (moved, removed, added within a mesh, added as new meshes), as
shares of the first push. Median, and worst.

| Scene | Triangles, regions of | Sent | Baked | Copied | Edits with any over 10% |
|---|---|---|---|---|---|
| One PLY | 405 K, 32 KB | 4.4, 5.4% | 2.7, 3.9% | 6.0, 7.1% | 0 |
| The same, faces shuffled | 387 K, 32 KB | 4.8, 5.8% | 2.8, 3.7% | 6.2, 7.1% | 0 |
| One glTF mesh | 405 K, 32 KB | 4.6, 5.4% | 2.8, 3.7% | 6.0, 7.1% | 0 |
| One mesh as text | 180 K, 32 KB | 5.8, 7.3% | 3.8, 5.1% | 7.1, 8.0% | 0 |
| 6,000 meshes in no order | 192 K, 32 KB | 5.5, 6.9% | 3.2, 4.7% | 7.3, 8.4% | 0 |
| Instances | 157 K of them, 32 KB | 6.7, 8.6% | 3.9, 5.8% | 7.1, 7.7% | 0 |
| Kitchen, with its textures | 1.4 M, 64 KB | 2.9, 9.4% | 2.0, 8.0% | 2.3, 6.6% | 0 |
| Coffee | about 540 of 32 KB | 6.5, 9.4% | 4.5, 7.6% | 7.7, 10.9% | 3 |
| ToyCar, without its textures | 109 K, 32 KB | 8.6, 17.3% | 6.1, 15.6% | 9.4, 15.5% | 7 |

It falls short in two ways. A scene of under 300 regions, as ToyCar is, has too few for one place to be 1% of them. And
the index is sent whole and copied to every worker, at about 430 bytes a region. That is 2% of these scenes for each
worker, and a quarter of a percent at the default region size, so on a farm of 30 it alone could be 8% of a scene
that has no textures. An edit that changes the default region size, the scene's origin, or a power of two in the number
of items changes every task.

## A scene that fits nowhere

`bench/farm_bake.py`: 30 M triangles in 16 files that each span the scene, 1.03 GB baked, on 24 workers of 128 MB and a
client of 128 MB. No worker had more than 96 MB on its disk or 30 MB in memory, and no coordinator 41 MB.

With so little memory for 30 M triangles, the client's chunks are a few kilobytes each, and requests were the cost:

| | Client's CPU s, user + kernel | Its peak | Workers' CPU s |
|---|---|---|---|
| A request for each chunk (c7036df) | 50 + 50 | 80 MB | 109 |
| **Up to 256 KB of a worker's chunks in each** | 33 + 10 | 107 MB | 80 |

Small chunks pass through the page cache. In memory cgroups, eight workers of 96 MB peaked at 76 MB on a scene of 242 MB.
Two of 64 MB reached their caps, baked it all, and were not killed.

A texture's pages are made a row at a time, and assembled on the worker's disk, so a 64 MB worker makes one that is larger than that.
The client decodes images, since some are procedural, and so needs memory for its largest.

## Orders are asked for oldest first

A request holds 32 orders, and a worker forgets any outcome that it does not name. At 7db40ae the client named its
lowest-numbered ready tasks, so a late low one could push out a task whose outcome it had not seen. Asked again, the worker
found the chunks gone and reported a fault. The next round found the receipt, so scenes were right, but on a busy machine two
or three of 305 tasks went that way in each of two runs, and `ferry push` said that less had been baked than had. Now an order
keeps its place until it is answered.

## Not done

- A whole prototype, or one region, is built in memory. If no worker can lend enough, the client bakes the scene itself.
- Whether the farm has the memory to trace a scene is found out only once it is baked.
- A task that the frames leave no room for waits, and nothing says so.
- A receipt has one copy. When a worker is lost, the next push bakes its share again.

# Regions packed without loss

**Topic:** Storage and memory. **Question:** How small can a region be, with every bit kept? **Answer:** The leaves of a node share vertices, stored as differences of their bits. **Key number:** 22 to 23 bytes a triangle, down from 31 to 39

**Decision.** The leaves of a node make a cluster with vertices of its own. Positions are stored in whole bytes, and attributes in bits with a
palette. Rays read both where they lie. **Date:** 2027-01-08. **Status:** in use.

## The problem

Hops follow from the share of a view's geometry that a worker holds. A triangle took 20 bytes of indices and names, and 11 to 33 of vertices.
Snapping positions would change pixels, so every bit had to stay.

## Options

A cluster has 35 to 39 triangles. Each figure is bytes for a stored triangle, counted over a sample of the regions of 7447359e. The hall has 1,200
smooth objects, and the forest (`bench/forest.py`) separate leaves of two triangles.

| | Harbor | Hall | Kitchen | Forest |
|---|---|---|---|---|
| The whole region, before | 38.9 | 31.3 | 33.9 | 60.5 |
| Nodes, lists and materials, which stay | 3.7 | 2.8 | 2.9 | 8.3 |
| **Positions in whole bytes** | 7.5 | 7.0 | 6.6 | 19.0 |
| In bits | 6.2 | 5.8 | 5.5 | 17.1 |
| In bits, with a palette | 4.7 | 5.8 | 4.7 | 17.1 |
| Attributes in whole bytes | 10.6 | 7.4 | 7.9 | 4.0 |
| In bits | 9.1 | 6.7 | 7.5 | 4.0 |
| **In bits, with a palette** | 5.9 | 6.7 | 7.0 | 4.0 |
| That, less trailing zeros | 5.8 | 6.7 | 7.0 | 4.0 |

Positions are read at every leaf, so they get the cheapest decoding: one shuffle for two vertices, and one addition for eight. Bits would save 5% of
a region, for about three times the arithmetic. Attributes are read once for a hit. The palette pays on texture coordinates, where a
cluster has few values but they span many exponents. Only the bold rows were built.

A leaf with its own vertices, in two cache lines, could be decoded by permutations alone. It was estimated at 26 bytes a triangle, and not built.

**The floor** without loss is about 19 bytes. Of the rest, a word for each triangle takes 4, and headers 1.5. A mesh with no id of its own names each
triangle by a hash, which is 4 more bytes that nothing can pack, and which settles ties.

## Figures

| | Harbor, 2 GB | Hall | Kitchen | Forest, at 0.01 |
|---|---|---|---|---|
| Geometry, MB: before, and packed | 789, 465 | 310, 217 | 50, 33 | 235, 142 |
| Bytes for a stored triangle | 22.9 | 21.9 | 22.0 | 36.5 |
| For a triangle of the source, with those that two regions hold | 24.4 | 23.1 | 23.6 | 39.4 |

Baking the hall took 13.7 and 12.0 s of CPU before, and 13.9 and 12.6 s after, by turns. 24 random scenes kept their bits. With the casters of 7447359e a frame
in one process took 2 to 10% more CPU time, and 5 to 26% without the merged tree, in two runs each on a busy machine. Those casters hash every candidate
hit, which now has to be decoded first.

## Released regions

A released region is packed as it is loaded, and its stored bytes are dropped. Keeping them would take 1.6 times the memory that the index
says, and a second kind of leaf would keep the old layout alive in the caster. So a worker passes such a replica on only while the stored bytes are in its small cache of blobs.

Regions are still cut by their size before packing, which is known before the tree is built. So the cuts and the bake's memory are as they were.
A harbor of a given size keeps its triangles, and its textures take the bytes that are saved.

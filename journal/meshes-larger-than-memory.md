# Reading a mesh that is larger than memory

**Topic:** Importing and baking. **Question:** How is one huge mesh read? **Answer:** Its arrays spill to disk, and are read back in runs. **Key number:** 9.7 M shuffled triangles in 28 MB

**Decision.** A huge mesh's arrays spill to disk, and are read back in runs of triangles.
**Date:** 2027-01-04. **Status:** in use.

The baker takes meshes in runs of 65,536 triangles, each with its own vertices. In a PLY file or a
pbrt `trianglemesh` any triangle may use any vertex, and the indices may even come first.

Mapping the file would serve only binary, unzipped PLY, and mapped pages count as resident. So every
array, from any source, goes into a `SpillArray`, which keeps 2 MB and writes the rest to a nameless
file. A run then sorts the vertices that it needs and reads them in order, neighbours together. There
is no cache to size or share, and runs are cut on any thread. No other way was built.

Whole bakes on 8 threads of a busy machine (ec74528):

| Source | Triangles | `--memory` | Peak | CPU s |
|---|---|---|---|---|
| One PLY of 237 MB, a grid in order | 9.68 M | 128 MB | 55 MB | 12.0 |
| The same, its faces shuffled | 9.68 M | 128 MB | 56 MB | 21.9 |
| The same, shuffled | 9.68 M | 32 MB | 28 MB | 21.3 |
| One `trianglemesh`, 155 MB of text | 1.5 M | 128 MB | 52 MB | 3.4 |
| 500,000 shapes of one triangle | 0.5 M | 128 MB | 34 MB | 2.6 |

Shuffled faces are the worst case, and cost under twice the time. Scene text is parsed by one
thread, so a scene that is all text does not use all the cores until it has been read.

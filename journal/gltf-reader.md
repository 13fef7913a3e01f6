# Reading glTF

**Topic:** Importing and baking. **Question:** Why not tinygltf? **Answer:** It holds whole buffers, and Ferry reads them by range. **Key number:** A peak of 29 MB, against 826

**Decision.** Ferry has its own glTF reader, which reads buffers by range. tinygltf holds whole buffers in memory.
**Date:** 2027-01-04. **Status:** in use.

## Not tinygltf

The design named tinygltf. But a scene ten times `--memory` must bake within it, and tinygltf keeps
each buffer in a `std::vector`. So the JSON goes to nlohmann-json, which tinygltf uses too, and
accessors are read by range (dabc4eb). With a GLB of 18 M triangles and 412 MB, at 0a9fc3f:

| | Peak resident |
|---|---|
| tinygltf 2.7, loading it and no more | 826 MB |
| `ferry bake --memory 40MB`, the whole bake | 29 MB |
| The same, from a .gltf of 549 MB with the buffer in a data URI | 28 MB |

A data URI is the one thing that can make the JSON itself huge. A pass before the parser swaps each
for a note of where it lies, and base64 can be decoded from any offset. Both files give one scene id.

The rest of the JSON stays in memory: 200,000 nodes (21 MB of text) took the bake to 219 MB. That is
the known limit, and a file whose JSON would not fit is refused. A streaming parse would lift it, but any object may refer to
any other, in any order, so it would need tables on disk.

## Indices that jump about

A run of 16,384 triangles sorts the vertices that it needs, and reads those within 4 KB of each other
together. Mapping the file would be simpler, but mapped pages count as resident. A mesh of 8 M
triangles baked in 10.4 CPU seconds in grid order, and in 16.2 with its vertices shuffled. The
difference is mostly system calls, and must grow with the mesh, up to one read a vertex.

## Keys

Indices shift when a camera is added, and names are optional. So a mesh's key is a hash of its name,
vertex counts and stated bounds, a placement adds its world transform, and an image has its name or
its file's. Order counts only among things that are otherwise alike, such as a GLB's unnamed images.

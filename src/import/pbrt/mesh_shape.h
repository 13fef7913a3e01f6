#pragma once

#include "import/pbrt/statement.h"

namespace ferry::pbrt {

// Triangles that are made on demand, by any thread.
struct MeshRecipe {
  std::string place;
  std::function<std::shared_ptr<const SourceMesh>()> make;
  std::function<uint64_t()> count_faces;  // Cheaply.
  bool is_quick = false;                  // Too little work to be worth a task.
  std::string object;                     // As a Mesh has it.
  std::filesystem::path ply_file;         // If the triangles are just that file's.
};

// For every shape but the quadrics. Throws BadInput for one that Ferry cannot read.
MeshRecipe read_mesh_shape(Statement& shape, ShapeArrays arrays, const Context& context);

// Winds each triangle so that its outside is the side that pbrt takes for it: where its shading
// normals point, if it has them, and the other side under ReverseOrientation.
void orient(Mesh& mesh, bool reversed);

// Gives every triangle pbrt's default uv: (0, 0), (1, 0), (1, 1).
void add_default_uvs(Mesh& mesh);

}  // namespace ferry::pbrt

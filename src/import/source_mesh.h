#pragma once

#include "bake/scene_sink.h"
#include "import/spill_array.h"

namespace ferry {

using IndexedTriangle = std::array<uint32_t, 3>;

// A whole mesh as a file gives it, of any size, in a fixed amount of memory.
struct SourceMesh {
  // The most that one of these and one run cut from it keep resident.
  static constexpr uint64_t kResidentBytes = 16 * kMegabyte;

  explicit SourceMesh(const std::filesystem::path& scratch)
      : positions(scratch), normals(scratch), uvs(scratch), triangles(scratch) {}

  size_t run_count() const {
    return divide_up<uint64_t>(triangles.size(), SceneSink::kMaxMeshTriangles);
  }
  // Some of the triangles and the vertices that they use. The material is left unset.
  Mesh run(size_t index) const;
  // It must have normals and uvs if, and only if, the earlier ones had.
  void append(const Mesh& run);
  // Keeps them as floats about zero, or about a point in their midst if they lie far from zero.
  void set_positions(const SpillArray<Vec3d>& exact);

  Vec3d origin;  // That of `positions`.
  SpillArray<Vec3f> positions;
  SpillArray<Vec3f> normals;              // One for each position, or none.
  SpillArray<Vec2f> uvs;                  // Likewise.
  SpillArray<IndexedTriangle> triangles;  // Whoever fills it checks the indices.
};

// Returns what places runs that are kept about `origin`, given what places their mesh.
Transform placing(Vec3d origin, const Transform& to_world);

}  // namespace ferry

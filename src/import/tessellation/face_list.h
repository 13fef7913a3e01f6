#pragma once

#include "import/tessellation/cage.h"

namespace ferry {

// Where each face of a valid cage has its corners, and which faces are drawn.
struct FaceList {
  // It leaves out holes, faces of fewer than three points, and those that `is_drawn` refuses.
  explicit FaceList(
      const Cage& cage,
      const std::function<bool(uint32_t)>& is_drawn = [](uint32_t) { return true; });

  std::vector<uint32_t> first_corners;
  std::vector<uint32_t> drawn;  // Those of one part come together.
};

// Calls `add_face` for each of these faces, with a builder for the face's part.
void build_faces(const Cage& cage, std::span<const uint32_t> faces, bool has_normals,
                 const MeshOutput& output,
                 const std::function<void(uint32_t, RunBuilder&)>& add_face);

}  // namespace ferry

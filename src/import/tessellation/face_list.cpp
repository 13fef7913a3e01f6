#include "import/tessellation/face_list.h"

#include <algorithm>
#include <numeric>

namespace ferry {

FaceList::FaceList(const Cage& cage, const std::function<bool(uint32_t)>& is_drawn)
    : first_corners(cage.face_sizes.size()) {
  std::exclusive_scan(cage.face_sizes.begin(), cage.face_sizes.end(), first_corners.begin(), 0U);
  std::vector<bool> is_hole(cage.face_sizes.size());
  for (const uint32_t face : cage.holes) is_hole[face] = true;
  for (uint32_t face = 0; face < cage.face_sizes.size(); ++face) {
    if (cage.face_sizes[face] >= 3 && !is_hole[face] && is_drawn(face)) drawn.push_back(face);
  }
  if (cage.face_parts.empty()) return;
  std::ranges::stable_sort(drawn, {}, [&](uint32_t face) { return cage.face_parts[face]; });
}

void build_faces(const Cage& cage, std::span<const uint32_t> faces, bool has_normals,
                 const MeshOutput& output,
                 const std::function<void(uint32_t, RunBuilder&)>& add_face) {
  for (size_t next = 0; next < faces.size();) {
    const CagePart& part = cage.part_of(faces[next]);
    RunBuilder builder({.material = part.material,
                        .object = cage.object,
                        .has_normals = has_normals,
                        .has_uvs = !cage.uvs.values.empty(),
                        .has_second_uvs = !cage.second_uvs.values.empty(),
                        .is_reversed = cage.left_handed,
                        .later_keys = cage.later_keys.size()},
                       output);
    for (; next < faces.size() && &cage.part_of(faces[next]) == &part; ++next) {
      add_face(faces[next], builder);
    }
    builder.flush();
  }
}

}  // namespace ferry

#pragma once

#include <optional>

#include "import/tessellation/displacement.h"
#include "import/tessellation/run_builder.h"

namespace ferry {

// A value for each corner of each face. With no indices, there is one for each point.
template <typename T>
struct CornerValues {
  std::vector<T> values;
  std::vector<uint32_t> indices;
};

// What some faces of a cage are made of.
struct CagePart {
  std::shared_ptr<const Material> material;
  std::optional<Displacement> displacement;
};

// A mesh of polygons, which may be the control cage of a subdivision surface. The fields mean what
// those of USD's mesh do.
struct Cage {
  enum class Scheme { kNone, kBilinear, kCatmullClark, kLoop };
  enum class Boundary { kNone, kEdgeOnly, kEdgeAndCorner };
  // Where uvs are interpolated linearly, and not smoothly.
  enum class UvRule { kNone, kCornersOnly, kCornersPlus1, kCornersPlus2, kBoundaries, kAll };

  template <typename T>
  T at_corner(const CornerValues<T>& attribute, size_t corner) const {
    if (attribute.values.empty()) return {};
    return attribute.values[(attribute.indices.empty() ? face_points : attribute.indices)[corner]];
  }
  PrimvarPairs primvars_at(size_t corner) const {
    PrimvarPairs pairs;
    for (const CornerValues<Vec2f>& pair : primvars) pairs.push_back(at_corner(pair, corner));
    return pairs;
  }
  size_t key_count() const { return later_keys.size() + 1; }
  size_t seen_keys() const { return is_sharp ? 1 : key_count(); }
  const std::vector<Vec3f>& points_at(size_t key) const {
    return key == 0 ? points : later_keys[key - 1].positions;
  }
  // The first in which those corners are spread nearly as wide as in any.
  size_t ample_key(size_t first_corner, size_t count) const;
  Vec3f normal_at(size_t key, size_t corner) const {
    if (key == 0 || normals.values.empty()) return at_corner(normals, corner);
    return later_keys[key - 1]
        .normals[(normals.indices.empty() ? face_points : normals.indices)[corner]];
  }
  const CagePart& part_of(size_t face) const {
    return parts[face_parts.empty() ? 0 : face_parts[face]];
  }

  Scheme scheme = Scheme::kCatmullClark;
  Boundary boundary = Boundary::kEdgeAndCorner;
  UvRule uv_rule = UvRule::kCornersPlus1;
  bool smooth_triangles = false;  // Catmull-Clark's other rule for faces of three points.
  bool left_handed = false;       // Faces are clockwise from outside.

  std::vector<Vec3f> points;
  std::vector<uint32_t> face_sizes;
  std::vector<uint32_t> face_points;  // The corners of all faces, one face after another.
  std::vector<uint32_t> holes;        // Faces that shape the surface, and are not drawn.

  std::vector<uint32_t> crease_points;
  std::vector<uint32_t> crease_lengths;  // In points.
  std::vector<float> crease_sharpness;   // For each crease, or for each of their edges.
  std::vector<uint32_t> corner_points;
  std::vector<float> corner_sharpness;

  CornerValues<Vec2f> uvs;
  CornerValues<Vec2f> second_uvs;
  std::vector<CornerValues<Vec2f>> primvars;  // In pairs, which are interpolated as uvs are.
  CornerValues<Vec3f> normals;  // Only for Scheme::kNone, which is faceted without them.

  std::vector<CagePart> parts;
  std::vector<uint32_t> face_parts;  // If empty, all faces are of the first part.
  std::string object;

  // It deforms through these. Each has as many points, and values of normals, as the cage.
  std::vector<MeshKey> later_keys;
  bool is_sharp = false;  // Only the first key will be seen, so it is cut as if it had no other.
};

// What may be kept in memory beside the cage itself, and where the rest may go.
struct Workspace {
  // Takes that much from `memory`, or throws BadInput.
  void set_aside(uint64_t bytes, std::string_view purpose);

  uint64_t memory = 0;
  std::filesystem::path scratch;
};

// Turns a cage into triangles, on the threads of the calling TBB arena. The vertices lie on the
// limit surface, and are then displaced. A face has the triangles that its `ample_key` needs.
//
// The triangles have no cracks: faces that share an edge have the same points along it, to the bit,
// even across seams of uv and borders of parts. The triangles and their runs depend on the cage
// alone, and not on threads, memory or a camera. Throws BadInput if an index or a count is wrong,
// or if the work would need more memory than it has.
void tessellate(const Cage& cage, Workspace workspace, const MeshOutput& output);

}  // namespace ferry

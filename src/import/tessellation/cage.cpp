#include "import/tessellation/cage.h"

#include <algorithm>
#include <numeric>

#include "base/error.h"
#include "base/units.h"
#include "import/tessellation/dicer.h"
#include "import/tessellation/limit_surface.h"
#include "import/tessellation/mended_cage.h"
#include "import/tessellation/polygons.h"
#include "import/tessellation/refined_cage.h"

namespace ferry {
namespace {

// Of OpenSubdiv's topology or the welded copy, and of the dicer's tables.
constexpr uint64_t kBytesPerCorner = 112;
constexpr uint64_t kBytesPerPoint = 64;
constexpr uint64_t kBytesPerCopiedCorner = 32;
constexpr uint64_t kMostCacheBytes = 256 * kMegabyte;

uint64_t sum_of(const std::vector<uint32_t>& counts) {
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
}

void check_count(std::string_view what, uint64_t count, uint64_t expected) {
  if (count != expected) throw BadInput("there are {} {}, and should be {}", count, what, expected);
}

void check_indices(std::string_view what, const std::vector<uint32_t>& indices, size_t count) {
  for (const uint32_t index : indices) {
    if (index < count) continue;
    throw BadInput("{} has the index {}, which is out of range: there are {}", what, index, count);
  }
}

template <typename T>
void check_finite(std::string_view what, const std::vector<T>& values) {
  const std::span numbers(reinterpret_cast<const float*>(values.data()),
                          values.size() * (sizeof(T) / alignof(float)));
  if (!std::ranges::all_of(numbers, [](float x) { return std::isfinite(x); })) {
    throw BadInput("{} is not finite", what);
  }
}

template <typename T>
void check_attribute(const Cage& cage, const std::string& name, const CornerValues<T>& attribute) {
  check_indices("a " + name, attribute.indices, attribute.values.size());
  if (!attribute.indices.empty()) {
    check_count("indices of " + name + "s", attribute.indices.size(), cage.face_points.size());
  } else if (!attribute.values.empty()) {
    check_count(name + "s", attribute.values.size(), cage.points.size());
  }
}

void check_faces(const Cage& cage) {
  if (max(cage.face_points.size(), cage.points.size()) > INT32_MAX / 4) {
    throw BadInput("the mesh has too many points or faces");
  }
  check_count("corners of faces", cage.face_points.size(), sum_of(cage.face_sizes));
  check_indices("a face's point", cage.face_points, cage.points.size());
  check_indices("a hole", cage.holes, cage.face_sizes.size());
  if (cage.key_count() > kMaxMotionKeys) throw BadInput("the mesh has too many keys");
  for (size_t key = 0; key < cage.key_count(); ++key) {
    check_count("points at a later time", cage.points_at(key).size(), cage.points.size());
    check_finite("a point", cage.points_at(key));
  }
  check_finite("a texture coordinate", cage.uvs.values);
  check_attribute(cage, "texture coordinate", cage.uvs);
  check_finite("a second texture coordinate", cage.second_uvs.values);
  check_attribute(cage, "second texture coordinate", cage.second_uvs);
  for (const CornerValues<Vec2f>& pair : cage.primvars) check_attribute(cage, "primvar", pair);
  FERRY_ASSERT(!cage.parts.empty());
  if (cage.face_parts.empty()) return;
  check_count("faces' materials", cage.face_parts.size(), cage.face_sizes.size());
  check_indices("a face's material", cage.face_parts, cage.parts.size());
}

void check_creases(const Cage& cage) {
  check_count("points of creases", cage.crease_points.size(), sum_of(cage.crease_lengths));
  check_indices("a crease's point", cage.crease_points, cage.points.size());
  if (std::ranges::count(cage.crease_lengths, 0U) > 0) throw BadInput("a crease has no points");
  if (cage.crease_sharpness.size() != cage.crease_lengths.size()) {
    check_count("sharpnesses of creases", cage.crease_sharpness.size(),
                cage.crease_points.size() - cage.crease_lengths.size());
  }
  check_indices("a sharp corner", cage.corner_points, cage.points.size());
  check_count("sharpnesses of corners", cage.corner_sharpness.size(), cage.corner_points.size());
  for (const auto* sharpness : {&cage.crease_sharpness, &cage.corner_sharpness}) {
    if (!std::ranges::all_of(*sharpness, [](float x) { return x >= 0; })) {
      throw BadInput("a sharpness is negative or not a number");
    }
  }
}

void set_aside_tables(uint64_t corners, uint64_t points, Workspace& workspace) {
  workspace.set_aside(corners * kBytesPerCorner + points * kBytesPerPoint, "the topology");
}

void dice_limit_surface(const Cage& cage, std::span<const uint32_t> hubs, Workspace workspace,
                        const MeshOutput& output) {
  const uint64_t for_cache = min(workspace.memory / 8, kMostCacheBytes);
  workspace.memory -= for_cache;
  dice(cage, *limit_surface(cage, hubs, for_cache), workspace, output);
}

void subdivide(const Cage& given, Workspace workspace, const MeshOutput& output) {
  check_creases(given);
  set_aside_tables(given.face_points.size(), given.points.size(), workspace);
  const std::optional<Cage> mended = mended_for_subdivision(given);
  if (mended)
    workspace.set_aside(mended->face_points.size() * kBytesPerCopiedCorner, "a mended copy");
  const Cage& cage = mended ? *mended : given;
  if (cage.face_sizes.empty()) return;
  if (!has_large_face(cage)) return dice_limit_surface(cage, {}, workspace, output);
  const uint64_t corners = cage.face_points.size();
  workspace.set_aside(4 * corners * kBytesPerCopiedCorner, "a step of subdivision");
  set_aside_tables(4 * corners, corners + cage.face_sizes.size(), workspace);
  workspace.set_aside(2 * corners * cage.later_keys.size() * sizeof(Vec3f), "its keys");
  const RefinedCage refined(cage);
  dice_limit_surface(refined.cage, refined.hubs, workspace, output);
}

}  // namespace

size_t Cage::ample_key(size_t first_corner, size_t count) const {
  constexpr double kAmple = 0.75;
  if (seen_keys() == 1) return 0;
  std::vector<double> sizes(key_count());
  for (size_t key = 0; key < sizes.size(); ++key) {
    Box box;
    for (const uint32_t point : std::span(face_points).subspan(first_corner, count))
      box.add(points_at(key)[point]);
    if (!box.empty()) sizes[key] = length(to_double(box.upper) - to_double(box.lower));
  }
  const double least = kAmple * std::ranges::max(sizes);
  return std::ranges::find_if(sizes, [&](double size) { return size >= least; }) - sizes.begin();
}

void Workspace::set_aside(uint64_t bytes, std::string_view purpose) {
  if (bytes > memory) {
    throw BadInput("tessellating the mesh needs {} for {}, and --memory leaves {}",
                   format_size(bytes), purpose, format_size(memory));
  }
  memory -= bytes;
}

void tessellate(const Cage& cage, Workspace workspace, const MeshOutput& output) {
  if (sum_of(cage.face_sizes) == 0) return;
  check_faces(cage);
  if (cage.scheme != Cage::Scheme::kNone) return subdivide(cage, workspace, output);
  check_attribute(cage, "normal", cage.normals);
  for (const MeshKey& key : cage.later_keys)
    check_count("normals at a later time", key.normals.size(), cage.normals.values.size());
  const auto is_displaced = [](const CagePart& part) { return part.displacement.has_value(); };
  if (std::ranges::none_of(cage.parts, is_displaced)) return output_polygons(cage, output);
  uint64_t corners = 0;
  for (const uint32_t size : cage.face_sizes) corners += uint64_t{3} * (max(size, 2U) - 2);
  set_aside_tables(corners, cage.points.size(), workspace);
  const Cage triangles = welded_triangles(cage);
  dice(triangles, *flat_surface(triangles), workspace, output);
}

}  // namespace ferry

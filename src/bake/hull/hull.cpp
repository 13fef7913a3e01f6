#include "bake/hull/hull.h"

#include <algorithm>

#include "bake/hull/convex_hull.h"

namespace ferry {
namespace {

constexpr size_t kPointsAtOnce = 16384;
constexpr size_t kFewPoints = 12;

// Keeps one of the indices for each corner of their points' hull.
void keep_corners(std::vector<size_t>& indices, const std::function<LatticePoint(size_t)>& at) {
  std::vector<LatticePoint> points;
  points.reserve(indices.size());
  for (const size_t index : indices) points.push_back(at(index));
  const std::vector<LatticePoint> corners = ConvexHull(points).corners();
  std::vector<size_t> kept(corners.size());
  for (size_t place = 0; place < points.size(); ++place) {
    const auto corner = std::ranges::lower_bound(corners, points[place], precedes);
    if (corner != corners.end() && *corner == points[place])
      kept[corner - corners.begin()] = indices[place];
  }
  indices = std::move(kept);
}

// The corners of a cube of the greatest radius about each of the outermost points.
Hull hull_of(const Strands& strands) {
  if (strands.empty()) return {};
  const double radius = std::ranges::max(strands.points, {}, &CurvePoint::radius).radius;
  const auto point_at = [&](size_t index) { return to_double(strands.points[index].position); };
  Hull hull;
  for (const Vec3d point : ferry::hull_of(strands.points.size(), point_at)) {
    const auto side = [&](int bit) { return bit != 0 ? radius : -radius; };
    for (int corner = 0; corner < 8; ++corner)
      hull.push_back(point + Vec3d{side(corner & 1), side(corner & 2), side(corner & 4)});
  }
  return hull;
}

}  // namespace

Hull hull_of(size_t count, const std::function<Vec3d(size_t)>& point_at) {
  Hull hull;
  if (count <= kFewPoints) {
    for (size_t index = 0; index < count; ++index) hull.push_back(point_at(index));
    return hull;
  }
  Bounds bounds;
  std::array<size_t, 6> furthest{};
  for (size_t index = 0; index < count; ++index) {
    const Vec3d point = point_at(index);
    for (int axis = 0; axis < 3; ++axis) {
      if (point[axis] < bounds.lower[axis]) furthest[axis] = index;
      if (point[axis] > bounds.upper[axis]) furthest[3 + axis] = index;
    }
    bounds.add(point);
  }

  const Lattice lattice(bounds);
  std::vector<size_t> kept;
  for (size_t index = 0; index < count;) {
    for (const size_t end = min(index + kPointsAtOnce, count); index < end; ++index)
      kept.push_back(index);
    keep_corners(kept, [&](size_t each) { return lattice.nearest(point_at(each)); });
  }
  for (const size_t index : furthest) {
    if (std::ranges::find(kept, index) == kept.end()) kept.push_back(index);
  }
  for (const size_t index : kept) hull.push_back(point_at(index));
  return hull;
}

Hull hull_of(std::span<const Vec3d> points) {
  return hull_of(points.size(), [&](size_t index) { return points[index]; });
}

Hull hull_of(const Mesh& mesh, const Transform& transform) {
  const auto place = [&](uint32_t at) { return transform.point(to_double(mesh.positions[at])); };
  std::vector<bool> is_used(mesh.positions.size());
  for (const auto [a, b, c] : mesh.triangles) {
    if (is_used[a] && is_used[b] && is_used[c]) continue;
    const std::array p = {place(a), place(b), place(c)};
    if (p[0] != p[1] && p[1] != p[2] && p[2] != p[0]) is_used[a] = is_used[b] = is_used[c] = true;
  }
  std::vector<uint32_t> used;
  for (uint32_t vertex = 0; vertex < is_used.size(); ++vertex) {
    if (is_used[vertex]) used.push_back(vertex);
  }
  Hull others = hull_of(mesh.strands);
  for (const Brick& brick : mesh.voxels.bricks) {
    const auto side = [&](int bit) { return bit != 0 ? brick.extent.size : 0; };
    for (int corner = 0; corner < 8; ++corner) {
      others.push_back(to_double(brick.extent.lower +
                                 Vec3f{side(corner & 1), side(corner & 2), side(corner & 4)}));
    }
  }
  return hull_of(used.size() + others.size(), [&](size_t index) {
    return index < used.size() ? place(used[index]) : transform.point(others[index - used.size()]);
  });
}

}  // namespace ferry

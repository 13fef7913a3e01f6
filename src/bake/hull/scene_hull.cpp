#include "bake/hull/scene_hull.h"

#include <algorithm>
#include <mutex>

#include "bake/placings.h"

namespace ferry {
namespace {

constexpr size_t kLeastWaiting = 64;
constexpr size_t kWaitingPerCorner = 4;
constexpr size_t kScenePointsAtOnce = 2048;
constexpr int kNearCorners = 32;

// In the time that it takes to look at one point.
constexpr uint64_t kCostOfAMesh = 32;
constexpr uint64_t kCostOfJoining = 1 << 21;

// The first of the points that are furthest each way along each axis.
std::vector<LatticePoint> extremes_of(const ConvexHull::Scan& scan) {
  std::vector<LatticePoint> extremes;
  scan([&](ConvexHull::Points points) {
    for (const LatticePoint point : points) {
      extremes.resize(6, point);
      for (int side = 0; side < 6; ++side) {
        const int32_t gain = (point - extremes[side])[side % 3] * (side < 3 ? -1 : 1);
        if (gain > 0 || (gain == 0 && precedes(point, extremes[side]))) extremes[side] = point;
      }
    }
  });
  return extremes;
}

// A round scene has more corners than a hull takes, so whole meshes stand outside that. This drops
// those of a mesh's points that are between its others and the nearest of the `corners`.
void drop_sheltered(std::vector<LatticePoint>& points, std::vector<LatticePoint> corners) {
  std::ranges::nth_element(corners, corners.begin() + kNearCorners, {}, [&](LatticePoint corner) {
    const auto [x, y, z] = corner - points[0];
    return int64_t{x} * x + int64_t{y} * y + int64_t{z} * z;
  });
  corners.resize(kNearCorners);
  corners.insert(corners.end(), points.begin(), points.end());
  const ConvexHull local(corners);
  const std::vector<LatticePoint> kept = local.corners();
  std::erase_if(points, [&](LatticePoint point) {
    return local.holds(point) && !std::ranges::binary_search(kept, point, precedes);
  });
}

}  // namespace

SceneHull::SceneHull(const MeshHulls& meshes, const Bounds& bounds,
                     std::optional<std::filesystem::path> scratch)
    : meshes_(meshes),
      lattice_(is_finite(bounds.upper - bounds.lower) ? bounds : Bounds{{}, {}}),
      outside_(std::move(scratch)) {}

void SceneHull::add(AssetKey prototype, const Transform& to_world) {
  meshes_.visit(
      prototype, [&](const Bounds& box) { return may_stand_out(placed(box, to_world)); },
      [&](const Hull& hull) { add(hull, to_world); });
}

std::shared_ptr<const SceneHull::Inner> SceneHull::inner_hull() {
  const std::lock_guard lock(mutex_);
  return inner_;
}

bool SceneHull::may_stand_out(const Bounds& box) {
  const std::shared_ptr<const Inner> inner = inner_hull();
  const std::array ends = {lattice_.nearest(box.lower), lattice_.nearest(box.upper)};
  for (int corner = 0; corner < 8; ++corner) {
    if (!inner->hull.holds({ends[corner & 1].x, ends[corner >> 1 & 1].y, ends[corner >> 2].z}))
      return true;
  }
  return false;
}

void SceneHull::add(const Hull& hull, const Transform& to_world) {
  const std::shared_ptr<const Inner> inner = inner_hull();
  std::vector<LatticePoint> outside;
  for (const Vec3d given : hull) {
    const LatticePoint point = lattice_.nearest(to_world.point(given));
    if (!inner->hull.holds(point)) outside.push_back(point);
  }
  if (outside.empty()) return;
  if (outside.size() > kLeastWaiting && inner->corners.size() > ConvexHull::kMostCorners / 2)
    drop_sheltered(outside, inner->corners);
  const std::lock_guard lock(mutex_);
  waiting_.insert(waiting_.end(), outside.begin(), outside.end());
  if (waiting_.size() >= kLeastWaiting + kWaitingPerCorner * inner_->corners.size())
    grow_inner_hull();
}

void SceneHull::grow_inner_hull() {
  waiting_.insert(waiting_.end(), inner_->corners.begin(), inner_->corners.end());
  const auto grown = std::make_shared<Inner>();
  grown->hull = ConvexHull(ConvexHull::Points(waiting_));
  grown->corners = grown->hull.corners();
  inner_ = grown;
  std::erase_if(waiting_, [&](LatticePoint point) { return inner_->hull.holds(point); });
  outside_.add(bytes_of(waiting_));
  waiting_.clear();
}

Hull SceneHull::finish() {
  grow_inner_hull();
  outside_.add(bytes_of(inner_->corners));
  const uint64_t count = outside_.size() / sizeof(LatticePoint);
  const ConvexHull::Scan scan = [&](const auto& take) {
    for (uint64_t first = 0; first < count; first += kScenePointsAtOnce) {
      take(outside_.read<LatticePoint>(first * sizeof(LatticePoint),
                                       min<uint64_t>(kScenePointsAtOnce, count - first)));
    }
  };
  std::vector<LatticePoint> corners = ConvexHull(scan).corners();
  for (const LatticePoint extreme : extremes_of(scan)) {
    if (std::ranges::find(corners, extreme) == corners.end()) corners.push_back(extreme);
  }
  Hull hull;
  for (const LatticePoint corner : corners) hull.push_back(lattice_.place_of(corner));
  return hull;
}

void join_hulls_if_costly(MeshHulls& meshes, AssetKey prototype, uint64_t instances,
                          const std::optional<std::filesystem::path>& scratch) {
  const auto [hulls, points] = meshes.size_of(prototype);
  if (hulls < 2 || instances < 2 || instances < kCostOfJoining / (hulls * kCostOfAMesh + points))
    return;
  SceneHull joined(meshes, meshes.bounds_of(prototype), scratch);
  joined.add(prototype, {});
  meshes.replace(prototype, joined.finish());
}

}  // namespace ferry

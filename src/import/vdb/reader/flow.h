#pragma once

#include <algorithm>

#include "import/vdb/reader/field.h"
#include "import/vdb/wire.h"

namespace ferry::vdb {

// Visits the lower corner of each aligned cube of that size which has any of the cells.
void for_each_cube(const openvdb::CoordBBox& cells, int size, const auto& visit) {
  const Coord first = cells.min() & -size;
  for (int x = first.x(); x <= cells.max().x(); x += size) {
    for (int y = first.y(); y <= cells.max().y(); y += size) {
      for (int z = first.z(); z <= cells.max().z(); z += size) visit(Coord(x, y, z));
    }
  }
}

inline constexpr double kFarthestVoxel = 1 << 22;

inline openvdb::CoordBBox cells_of(const openvdb::BBoxd& box) {
  for (int axis = 0; axis < 3; ++axis) {
    if (!(box.min()[axis] > -kFarthestVoxel && box.max()[axis] < kFarthestVoxel))
      throw Refusal("has a voxel that is more than 4194304 from its grid's origin");
  }
  return {Coord::floor(box.min()), Coord::ceil(box.max()).offsetBy(-1)};
}

// How a grid of velocities moves the points of a lattice in some time. Simulations keep velocities
// only where the smoke is, and not where it is going. So each is first carried forward to the cubes
// that it reaches, where it is a guess from which to look back.
class Flow {
 public:
  Flow(Field& velocity, const openvdb::math::Transform& lattice, const openvdb::Mat3d& turn,
       double seconds)
      : velocity_(velocity), lattice_(lattice), turn_(turn), seconds_(seconds) {
    velocity.for_each_value([&](const openvdb::CoordBBox& voxels, const Voxel& value) {
      const openvdb::BBoxd reach(voxels.min().asVec3d() - 1.0, voxels.max().asVec3d() + 1.0);
      openvdb::BBoxd box = lattice.worldToIndex(velocity.transform().indexToWorld(reach));
      const openvdb::Vec3d step = step_of(value);
      box.translate(step);
      for_each_cube(cells_of(box), kCubeCells, [&](Coord cube) { add(step, guesses_[cube]); });
    });
  }

  void for_each_cube_reached(const auto& visit) const {
    for (const auto& entry : guesses_) visit(entry.first);
  }

  // Where what is at a point has come from. What has no velocity stays.
  openvdb::Vec3d source_of(Coord place) const {
    const openvdb::Vec3d point = place.asVec3d();
    const std::optional<openvdb::Vec3d> own = step_at(point);
    openvdb::Vec3d best = own.value_or(openvdb::Vec3d(0));
    double least_miss = std::numeric_limits<double>::infinity();
    const auto refine = [&](openvdb::Vec3d step) {
      for (int round = 0; round < kRounds && least_miss > kCloseEnough; ++round) {
        const std::optional<openvdb::Vec3d> found = step_at(point - step);
        if (!found) return;
        if (const double miss = (*found - step).length(); miss < least_miss) {
          least_miss = miss;
          best = step;
        }
        step = *found;
      }
    };
    if (own) refine(*own);
    if (const auto guesses = guesses_.find(place & -kCubeCells); guesses != guesses_.end())
      std::ranges::for_each(guesses->second, refine);
    return point - best;
  }

 private:
  static constexpr size_t kMostGuesses = 6;
  static constexpr int kRounds = 3;
  static constexpr double kCloseEnough = 0.1;  // In voxels, as steps are.

  static void add(const openvdb::Vec3s& step, std::vector<openvdb::Vec3s>& guesses) {
    const auto is_alike = [&](const openvdb::Vec3s& other) { return (other - step).length() < 1; };
    if (guesses.size() < kMostGuesses && std::ranges::none_of(guesses, is_alike))
      guesses.push_back(step);
  }

  // Inactive neighbours do not slow it.
  openvdb::Vec3d step_of(const Voxel& velocity) const {
    const openvdb::Vec3d way =
        openvdb::Vec3d(velocity.getVec3()) * turn_ * (seconds_ / velocity[3]);
    const openvdb::Vec3d step =
        lattice_.worldToIndex(way) - lattice_.worldToIndex(openvdb::Vec3d(0));
    return step * std::min(1.0, kMostTravel / step.length());
  }

  std::optional<openvdb::Vec3d> step_at(const openvdb::Vec3d& point) const {
    const Voxel found =
        velocity_.between(velocity_.transform().worldToIndex(lattice_.indexToWorld(point)));
    if (found[3] == 0) return std::nullopt;
    return step_of(found);
  }

  Field& velocity_;
  const openvdb::math::Transform& lattice_;
  const openvdb::Mat3d turn_;
  const double seconds_;
  std::map<Coord, std::vector<openvdb::Vec3s>> guesses_;  // By cube.
};

}  // namespace ferry::vdb

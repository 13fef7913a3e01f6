#pragma once

#include <span>

#include "import/vdb/reader/flow.h"

// A simulation's grid of velocities often reaches beyond its smoke, and has wild values there. They
// carry nothing, so they must neither count as the smoke's speed nor move any of it.
namespace ferry::vdb {

// Gives the speed of a velocity, in voxels of a lattice a second.
class Speedometer {
 public:
  // `turn` takes the velocities out of the space of their own prim.
  Speedometer(const openvdb::math::Transform& lattice, const openvdb::Mat3d& turn) : turn_(turn) {
    const openvdb::Vec3d voxel = lattice.voxelSize();
    voxel_ = std::min({voxel[0], voxel[1], voxel[2]});
  }

  double operator()(const Voxel& velocity) const {
    return (openvdb::Vec3d(velocity.getVec3()) * turn_).length() / voxel_;
  }

 private:
  openvdb::Mat3d turn_;
  double voxel_;
};

// Whether any of some voxels of a field holds something. It looks at each tile only once.
inline bool holds_anything(Field& field, const openvdb::CoordBBox& voxels, bool is_zero_empty,
                           size_t depth = 0) {
  const int size = kTileSizes.at(depth);
  bool is_found = false;
  for_each_cube(voxels, size, [&](Coord lower) {
    if (is_found) return;
    if (field.tile_size(lower) >= size) {
      const Voxel voxel = field.at(lower);
      is_found = voxel[3] != 0 && !(is_zero_empty && voxel.getVec3() == openvdb::Vec3s(0));
      return;
    }
    openvdb::CoordBBox part = openvdb::CoordBBox::createCube(lower, size);
    part.intersect(voxels);
    is_found = holds_anything(field, part, is_zero_empty, depth + 1);
  });
  return is_found;
}

// The voxels of a field that overlap some of another's, as far as any field may reach.
inline openvdb::CoordBBox voxels_overlapping(const Field& field, const Field& other,
                                             const openvdb::CoordBBox& others) {
  constexpr double kHalf = 0.499;  // Voxels that only touch do not overlap.
  const openvdb::BBoxd box = field.transform().worldToIndex(other.transform().indexToWorld(
      openvdb::BBoxd(others.min().asVec3d() - kHalf, others.max().asVec3d() + kHalf)));
  const auto nearest = [](const openvdb::Vec3d& point) {
    const openvdb::Vec3d farthest(kFarthestVoxel);
    return Coord::round(minComponent(maxComponent(point, -farthest), farthest));
  };
  return {nearest(box.min()), nearest(box.max())};
}

// The speed of the fastest velocity whose voxel overlaps anything that the fields hold.
inline double top_speed_within(std::span<const std::unique_ptr<Field>> fields, bool is_zero_empty,
                               const Field& velocity, const Speedometer& speed_of) {
  constexpr uint64_t kVoxelsKept = 1 << 15;
  double top_speed = 0;
  uint64_t voxels_read = 0;
  velocity.for_each_value([&](const openvdb::CoordBBox& voxels, const Voxel& value) {
    const double speed = speed_of(value);
    if (speed <= top_speed) return;
    const bool carries = std::ranges::any_of(fields, [&](const std::unique_ptr<Field>& field) {
      const openvdb::CoordBBox own = voxels_overlapping(*field, velocity, voxels);
      voxels_read += own.volume();
      return holds_anything(*field, own, is_zero_empty);
    });
    if (voxels_read > kVoxelsKept) {
      for (const auto& field : fields) field->forget();
      voxels_read = 0;
    }
    if (!carries) return;
    if (!std::isfinite(speed)) throw Refusal("has a velocity that is not finite");
    top_speed = speed;
  });
  return top_speed;
}

// A grid of velocities in which the strays are inactive.
class WithoutStrays final : public Field {
 public:
  // A staggered grid mixes the components of two voxels, so a sound velocity may be faster than
  // `top_speed`, though not twice as fast.
  WithoutStrays(Field& velocity, const Speedometer& speed_of, double top_speed)
      : velocity_(velocity), speed_of_(speed_of), limit_(2 * top_speed) {}

  const openvdb::math::Transform& transform() const override { return velocity_.transform(); }
  uint32_t channels() const override { return velocity_.channels(); }
  void cover(const std::function<void(const openvdb::CoordBBox&)>& visit) const override {
    velocity_.cover(visit);
  }
  void for_each_value(const VisitValue& visit) const override {
    velocity_.for_each_value([&](const openvdb::CoordBBox& voxels, const Voxel& value) {
      if (speed_of_(value) <= limit_) visit(voxels, value);
    });
  }

  Voxel at(Coord place) override {
    const Voxel value = velocity_.at(place);
    return speed_of_(value) <= limit_ ? value : Voxel(0);
  }
  int tile_size(Coord place) const override { return velocity_.tile_size(place); }
  void forget() override { velocity_.forget(); }

 private:
  Field& velocity_;
  const Speedometer speed_of_;
  const double limit_;
};

}  // namespace ferry::vdb

#pragma once

#include <span>
#include <vector>

#include "geometry/brick.h"
#include "shading/media/volume_look.h"

namespace ferry {

// A brick before it is baked. What it does not use is zero.
struct Brick {
  bool has_tints() const;

  BrickExtent extent;
  BrickValues values;
  BrickTints tints;
};

// Some of the bricks of a volume. They go, untransformed, into a prototype that has nothing else,
// and its instances place the voxels in the world. The bricks may be divided among meshes, and
// among prototypes, in any way. Bricks that overlap add up.
struct Voxels {
  static constexpr size_t kAmpleBricks = 512;  // For one mesh.

  // Each adds a brick, unless it is empty, and takes what is below zero for zero. The field has
  // BrickValues::kCount points, or else just one, and then the brick may be of any size. They throw
  // BadInput for a value or a place that is out of range.
  void add(Vec3f lower, std::span<const float> field, float size = kBrickCells);
  void add(Vec3f lower, std::span<const Rgb> field, float size = kBrickCells);

  VolumeLook look;
  std::vector<Brick> bricks;
};

// Finds a `glow_rate` with which a ray through the thick of a field collides a few times.
class GlowMeter {
 public:
  void add(const Brick& brick);
  float rate() const;

 private:
  double sum_ = 0;
  double sum_of_squares_ = 0;
};

}  // namespace ferry

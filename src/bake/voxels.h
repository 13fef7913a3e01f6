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

// What the bricks of one macrocell have in common, wherever the cuts between them fall.
struct Majorant {
  float most = 0;
  uint32_t key = 0;  // For random numbers.
};

// Some of the bricks of a volume. They go, untransformed, into a prototype that has nothing else,
// and its instances place the voxels in the world. The bricks may be divided among meshes, and
// among prototypes, in any way. Those of different meshes may overlap, and then add up. Only those
// of one mesh share a macrocell, so the division decides the noise, and must be the same at every
// reading.
struct Voxels {
  // Each adds a brick, unless it is empty, and takes what is below zero for zero. The field has
  // BrickValues::kCount points, or else just one, and then the brick may be of any size. They throw
  // BadInput for a value or a place that is out of range.
  void add(Vec3f lower, std::span<const float> field, float size = kBrickCells);
  void add(Vec3f lower, std::span<const Rgb> field, float size = kBrickCells);

  // Whether they are enough for one mesh, and the next brick would share no macrocell with the
  // last.
  bool are_ample_before(Vec3f lower) const;
  // One for each brick. The keys depend on `seed`, and on all that is in the macrocell.
  std::vector<Majorant> majorants(uint64_t seed) const;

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

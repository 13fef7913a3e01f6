#pragma once

#include "scene/primitives/leaf_ray.h"
#include "scene/region.h"

namespace ferry {

// A shadow ray's light is eight *threads* in each colour, and a volume cuts each by chance. A
// thread that is cut twice is no darker, so the ray may meet bricks in any order, and any number of
// times. A set of them has a byte for each colour.
inline constexpr uint32_t kAllThreads = 0xffffff;

inline Rgb share_left(uint32_t cut_threads) {
  const auto left = [&](int shift) {
    return static_cast<float>(8 - std::popcount(cut_threads >> shift & 0xff)) / 8;
  };
  return {left(0), left(8), left(16)};
}

// A region's bricks (geometry/brick.h), as traversal sees them. A leaf is a macrocell, and a
// BrickSearch searches it. A ray hits a brick where it first collides in it, by delta tracking,
// with random numbers that depend only on the ray, the instance and the macrocell. The nearest of
// such hits is distributed as the first collision in all the volumes together, however they
// overlap.
class Bricks {
 public:
  using Record = RegionBrick;

  static std::span<const BvhNode> nodes(const Region& region) { return region.brick_nodes; }
  static std::span<const Record> records(const Region& region) { return region.bricks; }
  static bool holds(const Region& region, uint32_t brick) { return brick < region.bricks.size(); }
  static void fetch_leaf(const Region& region, uint32_t first) {
    prefetch_all<sizeof(Record)>(&region.bricks[first]);
  }
  static void fetch_surface(const Region&, const Record&) {}
  static Vec2f uv(const Region&, const Record&, const auto&...) { return {}; }
  static bool owns(const Region&, const Record&, const auto&...) { return true; }
  static uint32_t hash(const Region&, const Record& brick) {
    const auto [x, y, z] = std::bit_cast<std::array<uint32_t, 3>>(brick.lower);
    return x ^ std::rotl(y, 11) ^ std::rotl(z, 22);
  }

  // As the shot has it.
  static VolumeLook look(const Region& region, const RegionMacrocell& cell,
                         const MaterialOverrides& shot);
  // At a point of the volume's own space.
  static Rgb tint(const Region& region, const Record& brick, Vec3f point);
};

}  // namespace ferry

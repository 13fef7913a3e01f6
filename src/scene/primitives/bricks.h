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

// A region's bricks (geometry/brick.h), as traversal sees them. A leaf is a macrocell. A ray hits a
// brick where it first collides in it, by delta tracking, with random numbers that depend only on
// the ray, the instance and the macrocell. The nearest of such hits is distributed as the first
// collision in all the volumes together, however they overlap.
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

  static bool search_leaf(const Region& region, uint32_t macrocell, uint32_t, const LeafRay& ray,
                          auto offer) {
    if (ray.traits.volumes == nullptr) return false;
    const auto [brick, distance] = first_collision(region, region.macrocells[macrocell], ray);
    return distance > 0 && offer(brick, distance);
  }
  // For a shadow ray: adds to `cut` if the macrocell `counts`.
  static void dim_by_leaf(const Region& region, uint32_t macrocell, const LeafRay& ray, auto counts,
                          uint32_t& cut) {
    const RegionMacrocell& cell = region.macrocells[macrocell];
    if (ray.traits.volumes != nullptr && counts(cell)) cut = cut_threads(region, cell, ray, cut);
  }

  // As the shot has it.
  static VolumeLook look(const Region& region, const RegionMacrocell& cell, const MaterialOverrides& shot);
  // At a point of the volume's own space.
  static Rgb tint(const Region& region, const Record& brick, Vec3f point);

 private:
  struct Collision {
    uint32_t brick = 0;
    float distance = 0;  // Zero if there is none within the ray's limit.
  };

  static Collision first_collision(const Region& region, const RegionMacrocell& cell, const LeafRay& ray);
  static uint32_t cut_threads(const Region& region, const RegionMacrocell& cell, const LeafRay& ray,
                              uint32_t cut);
};

}  // namespace ferry

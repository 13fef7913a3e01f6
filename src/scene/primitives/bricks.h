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

// A region's bricks (geometry/brick.h), as traversal sees them. A ray hits one where it first
// collides in it, by delta tracking under the brick's own majorant, with random numbers that depend
// only on the ray, the instance and the brick. The nearest of such hits is distributed as the first
// collision in all the volumes together, however they overlap.
class Bricks {
 public:
  using Record = RegionBrick;

  static std::span<const BvhNode> nodes(const Region& region) { return region.brick_nodes; }
  static std::span<const Record> records(const Region& region) { return region.bricks; }
  static bool holds(const Region& region, uint32_t brick) { return brick < region.bricks.size(); }
  static void fetch_leaf(const Region& region, uint32_t first) {
    prefetch_all<kMaxLeafItems * sizeof(Record)>(&region.bricks[first]);
  }
  static void fetch_surface(const Region&, const Record&) {}
  static Vec2f uv(const Region&, const Record&, const auto&...) { return {}; }
  static bool owns(const Region&, const Record&, const auto&...) { return true; }
  static uint32_t hash(const Region&, const Record& brick) {
    const auto [x, y, z] = std::bit_cast<std::array<uint32_t, 3>>(brick.lower);
    return x ^ std::rotl(y, 11) ^ std::rotl(z, 22);
  }

  static bool search_leaf(const Region& region, uint32_t first, uint32_t count, const LeafRay& ray,
                          auto offer) {
    if (ray.traits.volumes == nullptr) return false;
    for (Stretches stretches(region, first, count, ray); stretches.next(ray.limit);) {
      const float distance = first_collision(region, stretches.current, ray);
      if (distance > 0 && offer(stretches.current.brick, distance)) return true;
    }
    return false;
  }
  // For a shadow ray: adds to `cut` for each brick of a leaf that `counts`.
  static void dim_by_leaf(const Region& region, uint32_t first, uint32_t count, const LeafRay& ray,
                          auto counts, uint32_t& cut) {
    if (ray.traits.volumes == nullptr) return;
    for (Stretches stretches(region, first, count, ray);
         cut != kAllThreads && stretches.next(ray.limit);) {
      if (counts(region.bricks[stretches.current.brick]))
        cut = cut_threads(region, stretches.current, ray, cut);
    }
  }

  // As the shot has it.
  static VolumeLook look(const Region& region, const Record& brick, const MaterialOverrides& shot);
  // At a point of the volume's own space.
  static Rgb tint(const Region& region, const Record& brick, Vec3f point);

 private:
  // The part of a ray that is in one brick. Those of neighbours meet exactly.
  struct Stretch {
    uint32_t brick;
    Interval inside;
  };
  // Those of one leaf, nearest first.
  class Stretches {
   public:
    Stretches(const Region& region, uint32_t first, uint32_t count, const LeafRay& ray);
    bool next(float limit);

    Stretch current;

   private:
    uint32_t first_;
    Float8 near_;  // Infinite if it is missed, or has been given.
    Float8 far_;
  };
  class Tracker;

  // Zero if there is none within the ray's limit.
  static float first_collision(const Region& region, Stretch stretch, const LeafRay& ray);
  static uint32_t cut_threads(const Region& region, Stretch stretch, const LeafRay& ray,
                              uint32_t cut);
};

inline bool Bricks::Stretches::next(float limit) {
  const float near = least_lane(near_);
  if (near > limit || near == kInfinity) return false;
  const int lane = std::countr_zero(mask_of(__m256i(near_ == broadcast(near))));
  current = {first_ + lane, {near, far_[lane]}};
  const __m256i is_given =
      _mm256_cmpeq_epi32(_mm256_set1_epi32(lane), _mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7));
  near_ = _mm256_blendv_ps(near_, broadcast(kInfinity), _mm256_castsi256_ps(is_given));
  return true;
}

}  // namespace ferry

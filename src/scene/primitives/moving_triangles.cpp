#include "scene/primitives/moving_triangles.h"

namespace ferry {

[[gnu::flatten]] uint32_t MovingTriangles::screen(const Region& region, uint32_t first,
                                                  uint32_t count, const LeafRay& ray) {
  const Record* leaf = &region.motion.triangles[first];
  if (!leaf->span.holds(ray.traits.time)) return 0;
  const Float8 weight = broadcast(leaf->span.weight(ray.traits.time));
  const auto corner_of_each = [&](int corner) {
    const auto pair = [&](uint32_t lane) {
      const auto& low = region.motion.vertices[leaf[min(lane, count - 1)].vertices[corner]].keys;
      const auto& high =
          region.motion.vertices[leaf[min(lane + 4, count - 1)].vertices[corner]].keys;
      // A fourth lane would hold a normal's bits, which as a float may be a slow denormal.
      const auto at = [&](size_t key) {
        return _mm256_blend_ps(_mm256_loadu2_m128(&high[key].position.x, &low[key].position.x),
                               _mm256_setzero_ps(), 0x88);
      };
      return blend(at(0), at(1), weight);
    };
    const Float8 a = pair(0), b = pair(1), c = pair(2), d = pair(3);
    const Float8 xy_first = _mm256_unpacklo_ps(a, b);
    const Float8 xy_second = _mm256_unpacklo_ps(c, d);
    return Point8{{_mm256_shuffle_ps(xy_first, xy_second, 0x44),
                   _mm256_shuffle_ps(xy_first, xy_second, 0xee),
                   _mm256_shuffle_ps(_mm256_unpackhi_ps(a, b), _mm256_unpackhi_ps(c, d), 0x44)}};
  };
  return _bzhi_u32(pass_edges(ray.ray, corner_of_each(0), corner_of_each(1), corner_of_each(2)),
                   count);
}

uint32_t MovingTriangles::hash(const Region& region, const Record& triangle) {
  uint64_t hash = 0;
  for (const uint32_t vertex : triangle.vertices)
    hash = hash_bytes(bytes_of(region.motion.vertices.subspan(vertex, 1)), hash);
  for (uint8_t set = 0; set < 2; ++set) {
    // A region leaves out coordinates that are all zero, of either sign.
    for (const Vec2f uv : uvs(region, triangle, set))
      hash = hash_of(hash, std::bit_cast<uint64_t>(uv + Vec2f{}));
  }
  return static_cast<uint32_t>(hash);
}

Vec3f MovingTriangles::velocity(const Region& region, const Record& triangle, const Ray& ray,
                                const RayTraits& traits) {
  const auto travel = [&](int corner) {
    const auto& [from, to] = region.motion.vertices[triangle.vertices[corner]].keys;
    return (to.position - from.position) * static_cast<float>(triangle.span.count);
  };
  return interpolate(std::array{travel(0), travel(1), travel(2)},
                     to_float(barycentric_weights(ray, corners(region, triangle, traits.time))));
}

}  // namespace ferry

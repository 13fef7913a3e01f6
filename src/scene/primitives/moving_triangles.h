#pragma once

#include "scene/primitives/leaf_ray.h"
#include "scene/region.h"

namespace ferry {

// A region's triangles that deform. At a ray's time each is the triangle of its blended corners,
// and is hit as any other. A corner that stands still keeps its bits, so it has no crack with a
// neighbour of either kind.
class MovingTriangles {
 public:
  using Record = MovingTriangle;

  static std::span<const BvhNode> nodes(const Region& region) { return region.motion.nodes; }
  static std::span<const Record> records(const Region& region) { return region.motion.triangles; }
  static bool holds(const Region& region, uint32_t primitive) {
    return primitive < region.motion.triangles.size();
  }
  static void fetch_leaf(const Region& region, uint32_t first) {
    prefetch_all<kMaxLeafItems * sizeof(Record)>(&region.motion.triangles[first]);
  }
  static void fetch_surface(const Region& region, const Record& triangle) {
    for (const uint32_t vertex : triangle.vertices) prefetch(&region.motion.vertices[vertex]);
  }

  static bool search_leaf(const Region& region, uint32_t first, uint32_t count, const LeafRay& ray,
                          auto offer) {
    for (const int lane : Bits(screen(region, first, count, ray))) {
      const Corners p = corners(region, region.motion.triangles[first + lane], ray.traits.time);
      const CornerLanes shape{to_lanes(p[0]), to_lanes(p[1]), to_lanes(p[2])};
      const Interval inside = cross_own_box(ray.ray, shape);
      if (inside.empty()) continue;
      const float distance = hit_distance(ray.ray, shape, inside);
      if (distance > 0 && distance <= ray.limit && offer(first + lane, distance)) return true;
    }
    return false;
  }

  static Corners corners(const Region& region, const Record& triangle, float time) {
    const float weight = triangle.span.weight(time);
    const auto corner = [&](int which) {
      const auto& [from, to] = region.motion.vertices[triangle.vertices[which]].keys;
      return blend(from.position, to.position, weight);
    };
    return {corner(0), corner(1), corner(2)};
  }
  static std::array<Vec2f, 3> uvs(const Region& region, const Record& triangle, uint8_t uv_set) {
    const std::span<const Vec2f> set = region.motion.uvs[uv_set];
    if (set.empty()) return {};
    return {set[triangle.vertices[0]], set[triangle.vertices[1]], set[triangle.vertices[2]]};
  }
  static Vec2f uv(const Region& region, const Record& triangle, const Ray& ray, uint8_t uv_set,
                  const RayTraits& traits) {
    return interpolate(uvs(region, triangle, uv_set),
                       to_float(barycentric_weights(ray, corners(region, triangle, traits.time))));
  }
  static bool owns(const Region& region, const Record& triangle, const TriangleRay& ray,
                   const RayTraits& traits) {
    return owns_ray(ray, corners(region, triangle, traits.time));
  }
  static uint32_t hash(const Region& region, const Record& triangle);
  // Of the point that the ray hits, in lengths for the whole shutter. Only a kind that deforms has
  // it.
  static Vec3f velocity(const Region& region, const Record& triangle, const Ray& ray,
                        const RayTraits& traits);

 private:
  // A bit for each triangle of the leaf whose edges the ray passes.
  static uint32_t screen(const Region& region, uint32_t first, uint32_t count, const LeafRay& ray);
};

}  // namespace ferry

#pragma once

#include "scene/region.h"

namespace ferry {

struct Spheres {
  using Record = RegionSphere;
  struct Shape {
    float x, y, z, radius;
    Vec3f center() const { return {x, y, z}; }
  };
  using Lanes = std::array<Shape, kMaxLeafItems>;

  static std::span<const BvhNode> nodes(const Region& region) { return region.sphere_nodes; }
  static std::span<const Record> records(const Region& region) { return region.spheres; }
  static Shape shape(const Region&, const Record& s) {
    return {s.center.x, s.center.y, s.center.z, s.radius};
  }
  static Shape shape(const Lanes& lanes, uint32_t lane) { return lanes[lane]; }
  static Lanes lanes(const Region& region, uint32_t first, uint32_t count) {
    Lanes lanes;
    for (uint32_t i = 0; i < kMaxLeafItems; ++i)
      lanes[i] = shape(region, region.spheres[first + min(i, count - 1)]);
    return lanes;
  }
  static void fetch_lanes(const Region&, uint32_t, uint32_t) {}
  static void fetch_surface(const Region&, const Record&) {}

  static Box box(const Shape& s) {
    const Vec3f reach{s.radius, s.radius, s.radius};
    return padded({s.center() - reach, s.center() + reach});
  }
  static Box box(const Lanes& lanes) {
    Box all;
    for (const Shape& s : lanes) all.add(box(s));
    return all;
  }

  // The first root ahead of the ray's start, or -1.
  static double root(const Ray& ray, const Shape& s) {
    const Vec3d d = to_double(ray.direction);
    const Vec3d to_center = to_double(s.center()) - ray.start();
    const double middle = dot(to_center, d) / dot(d, d);
    const double rest = square(double{s.radius}) - length_squared(to_center - d * middle);
    if (!(rest >= 0)) return -1;
    const double half = std::sqrt(rest / dot(d, d));
    return middle - half > 0 ? middle - half : middle + half;
  }
  static uint32_t screen(const TriangleRay& ray, const Lanes& lanes) {
    return bits_where(0xff, [&](int lane) { return root(ray.ray, lanes[lane]) > 0; });
  }
  static Interval cross_box(const TriangleRay& ray, const Shape& s) {
    return ray.slab.cross(box(s));
  }
  static float distance(const TriangleRay& ray, const Shape& s, Interval own_box) {
    return own_box.clamp(static_cast<float>(root(ray.ray, s)));
  }

  static Vec2f uv(const Region&, const Record&, const Ray&, uint8_t) { return {}; }
  static bool owns(const Region&, const Record&, const TriangleRay&) { return true; }
  static uint32_t hash(const Region& region, const Record& s) {
    const auto [a, b] = std::bit_cast<std::array<uint64_t, 2>>(shape(region, s));
    return static_cast<uint32_t>(hash_of(a, b));
  }
};

}  // namespace ferry

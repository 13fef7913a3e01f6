#pragma once

#include "base/math/lanes.h"
#include "render/cast/intersect.h"

namespace ferry {

using WideRay = RayOf<Floats>;
using SurfacePoints = SurfacePointOf<Floats>;

inline WideRay widen(const Ray& ray) {
  return {widen(ray.origin), widen(ray.direction), widen(ray.excess)};
}
inline Ray in_lane(const WideRay& rays, int lane) {
  return {in_lane(rays.origin, lane), in_lane(rays.direction, lane), in_lane(rays.excess, lane)};
}

// Where the triangle of a hit lies in memory.
struct HitTriangle {
  HitTriangle() = default;
  // `hit` must have been found in this geometry.
  HitTriangle(const SiteGeometry& geometry, const Hit& hit);

  const Region* region;
  const RegionTriangle* triangle;
  const Pose* pose;  // Null unless it is in an instance.
  Vec3f excess;      // Of that instance.
};

// Prefetches everything that Surfaces will read of these triangles.
void prefetch_surfaces(std::span<const HitTriangle> hits);

// One set of texture coordinates at eight hits, and how they change over the surface.
struct UvPoints {
  WideVec2 uv;
  WideVec3 u_gradient;
  WideVec3 v_gradient;
};

// Eight hit triangles, brought into the world. Each is worked out afresh from the ray and the
// triangle, so it does not depend on which region found the hit.
struct Surfaces {
  // The triangles must outlive it. `needs_extras` is for a shot that gives extras to any material.
  Surfaces(const PerLane<HitTriangle>& triangles, const WideRay& rays, AnchorGrid grid = {},
           bool needs_extras = false);

  // These two give the defaults for a lane whose region is not extended.
  SurfaceExtras extras(int lane) const;
  TextureMath math(int lane, const TextureBinding& binding) const;

  const PerLane<HitTriangle>& hits;
  bool has_extras;  // If not, every lane has the defaults.

  SurfacePoints point;     // Its normal faces outside.
  WideVec3 smooth_normal;  // Also outside.
  // How far outside the flat triangle the curved surface lies that its vertex normals imply. It is
  // negative where that surface is concave.
  Floats bulge;
  UvPoints uvs;                        // Worked out only if some lane has textures or extras.
  std::optional<UvPoints> second_uvs;  // Only with `has_extras`.
  PerLane<const RegionMaterial*> materials;
  PerLane<NameKey> objects;
  PerLane<std::span<const TextureBinding>> bindings;
};

}  // namespace ferry

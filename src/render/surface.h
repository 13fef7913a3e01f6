#pragma once

#include "base/math/lanes.h"
#include "render/intersect.h"

namespace ferry {

using WideRay = RayOf<Floats>;
using SurfacePoints = SurfacePointOf<Floats>;

// Where the triangle of a hit lies in memory.
struct HitTriangle {
  HitTriangle() = default;
  // `hit` must have been found in this geometry.
  HitTriangle(const SiteGeometry& geometry, const Hit& hit);

  const Region* region;
  const RegionTriangle* triangle;
  const Pose* pose;  // Null unless it is in an instance.
};

// Prefetches everything that Surfaces will read of these triangles.
void prefetch_surfaces(std::span<const HitTriangle> hits);

// Eight hit triangles, brought into the world. Each is worked out afresh from the ray and the
// triangle, so it does not depend on which region found the hit.
struct Surfaces {
  Surfaces(const PerLane<HitTriangle>& triangles, const WideRay& rays);

  SurfacePoints point;     // Its normal faces outside.
  WideVec3 smooth_normal;  // Also outside.
  // How far outside the flat triangle the curved surface lies that its vertex normals imply. It is
  // negative where that surface is concave.
  Floats bulge;
  // These three are worked out only for surfaces that have textures.
  WideVec2 uv;
  WideVec3 u_gradient;  // How u and v change over the surface.
  WideVec3 v_gradient;
  PerLane<const RegionMaterial*> materials;
  PerLane<NameId> objects;
  PerLane<std::span<const TextureBinding>> bindings;
};

}  // namespace ferry

#pragma once

#include "render/intersect.h"

namespace ferry {

// A hit triangle, brought into the world. It is worked out afresh from the ray and the triangle, so
// it does not depend on which region found the hit.
struct Surface {
  SurfacePoint point;   // Its normal faces outside.
  Vec3f smooth_normal;  // Also outside.
  Vec2f uv;
  Vec3f u_gradient;  // How u and v change over the surface; zero without textures.
  Vec3f v_gradient;
  const SurfaceParameters* parameters;
  std::span<const TextureBinding> bindings;
};

// `hit` must come from `intersect` on this geometry.
Surface surface_at(const SiteGeometry& geometry, const Ray& ray, const Hit& hit);

}  // namespace ferry

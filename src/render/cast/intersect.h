#pragma once

#include "render/cast/carried_instances.h"
#include "render/frame.h"
#include "render/path/path.h"
#include "scene/resident_region.h"

// This file has the stages that find what a ray meets. A ray may visit its sites in any order, and
// any of them again, without changing the outcome.
namespace ferry {

// Tests the shot's own lights, once the scene has given its hit. A light that `hit` would not have
// shaded replaces it.
Hit with_shot_lights(const Frame& frame, const Ray& ray, const Hit& hit,
                     RayKind kind = RayKind::kSpread, LinkClass unlinked = 0, float time = 0);

// Whether a shadow ray that met `hit` in the scene comes to the end of its leg. If it met sheets of
// glass, its light has yet to be dimmed by them.
inline bool arrives(const Frame& frame, const ShadowRay& shadow, const Hit& hit) {
  if (hit.kind == Hit::Kind::kBlocked || (shadow.is_stepping() && hit.kind == Hit::Kind::kSheets))
    return false;
  if (frame.lights.areas().size() == 0) return true;
  const auto [ray, distance] = shadow.leg();
  return !frame.lights.occludes(ray, distance, frame.time_for_lights(shadow.key)) ||
         !frame.objects.shot_lights_block(shadow.label.blockers);
}

// One site, with its region in memory.
struct SiteGeometry {
  // Whether a hit's numbers are in range, since it may have come from another worker.
  bool has(const Hit& hit) const;

  Site site;
  const CarriedInstance* instance;  // The one that was hit, if it is carried. Else null.
  const ResidentRegion& region;
};

}  // namespace ferry

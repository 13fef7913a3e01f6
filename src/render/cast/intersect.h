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

// One site, with its region in memory.
struct SiteGeometry {
  // Whether a hit's numbers are in range, since it may have come from another worker.
  bool has(const Hit& hit) const;

  Site site;
  const CarriedInstance* instance;  // The one that was hit, if it is carried. Else null.
  const ResidentRegion& region;
};

}  // namespace ferry

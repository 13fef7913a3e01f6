#include "render/cast/intersect.h"

#include "scene/primitives/kinds.h"

namespace ferry {

Hit with_shot_lights(const Frame& frame, const Ray& ray, const Hit& hit, RayKind kind,
                     LinkClass unlinked, float time) {
  const std::optional<AreaLightHit> light =
      frame.lights.intersect(ray, hit.distance, kind, unlinked, time);
  if (!light) return hit;
  return {.distance = light->distance, .primitive = light->emitter, .kind = Hit::Kind::kShotLight};
}

bool SiteGeometry::has(const Hit& hit) const {
  const Region* holder = &region.geometry();
  if (hit.placement == Hit::Placement::kListed ||
      (instance != nullptr && instance->place != CarriedInstance::kCut)) {
    const uint32_t place = instance != nullptr ? instance->place : hit.instance;
    if (place >= holder->instances.size()) return false;
    holder = &region.prototype(holder->instances[place].prototype);
  }
  const auto holds = [&]<typename Kind>() { return Kind::holds(*holder, hit.primitive); };
  return (hit.placement == Hit::Placement::kCarried) == (instance != nullptr) &&
         Primitives::with(hit.primitive_kind, holds);
}

}  // namespace ferry

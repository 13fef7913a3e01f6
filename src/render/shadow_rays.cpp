#include "render/shadow_rays.h"

namespace ferry {

Rgb transmittance_along(const Frame& frame, Ray ray, float distance, const SolidStack& solids,
                        LinkSet blockers) {
  for (const Solid solid : solids.all()) {
    if (frame.objects.solid_blocks(solid, blockers))
      return frame.materials.transmittance(frame.objects.medium_of(solid), distance);
  }
  if (!frame.fog.is_there() || !frame.objects.fog_blocks(blockers)) return Rgb::gray(1);
  return Rgb::gray(frame.fog.transmittance(ray, distance));
}

}  // namespace ferry

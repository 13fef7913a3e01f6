#include "render/shade/shadow_rays.h"

namespace ferry {

Rgb transmittance_along(const Frame& frame, Ray ray, float distance, const SolidStack& solids,
                        LinkSet blockers) {
  if (const Medium medium = frame.objects.medium_within(solids, blockers); medium != 0)
    return frame.materials.transmittance(medium, distance);
  if (!frame.fog.is_there() || !frame.objects.fog_blocks(blockers)) return Rgb::gray(1);
  return Rgb::gray(frame.fog.transmittance(ray, distance));
}

}  // namespace ferry

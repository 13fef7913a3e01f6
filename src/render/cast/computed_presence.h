#pragma once

#include "scene/primitives/kinds.h"
#include "shading/network/point_program.h"

namespace ferry {

inline bool has_computed_presence(const Region& region, const RegionSurface& surface) {
  if (region.networks.empty()) return false;
  const uint32_t number = region.materials[surface.material].network;
  return number != 0 && region.networks[number - 1].cut_out.count != 0;
}

// What such a surface's network makes of the presence that its mask gives. The ray is
// in the primitive's own space, so an importer puts a mesh in a prototype if this reads its place.
template <typename Kind>
[[gnu::noinline]] float computed_presence(const Region& region, const auto& record, const Ray& ray,
                                          const RayTraits& traits, float distance, float of_mask) {
  const uint32_t number = region.materials[region.surfaces[record.surface].material].network;
  const RegionNetwork& network = region.networks[number - 1];
  return run_at_point(
      network.cut_out.among(region.program_steps),
      {.object_position =
           network.space.point(ray.start() + to_double(ray.direction) * double{distance}),
       .uvs = {Kind::uv(region, record, ray, 0, traits), Kind::uv(region, record, ray, 1, traits)},
       .texel = of_mask});
}

}  // namespace ferry

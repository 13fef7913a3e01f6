#pragma once

#include "render/shade/packet.h"

namespace ferry {

// Eight rays that have landed on surfaces, as a shading network sees them.
struct NetworkHits {
  const Frame& frame;
  const Surfaces& surfaces;
  const Packet& packet;
  const RayCones& cones;
};

inline Mask with_networks(const Surfaces& surfaces) {
  return surfaces.has_extras ? 0 < gather(surfaces.materials, &RegionMaterial::network) : false;
}

// Runs the program of each of those lanes, after its textures. Lanes that have the same program run
// it together.
//
// Returns the lanes that lacked a page. Such a lookup gives zero, and the program goes on. So all
// the pages that depend on no other are asked for at once, and a parked hit never grows.
Mask apply_networks(Mask lanes, const NetworkHits& hits, Texturing& texturing,
                    TexturedSurfaces& result);

}  // namespace ferry

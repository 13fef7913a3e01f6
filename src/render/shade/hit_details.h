#pragma once

#include "render/shade/packet.h"

// These fill in `FirstHit::details`, for the lanes that have just been given a first hit.
namespace ferry {

// `surfaces` is null in a volume, which has no primvars.
void add_hit_details(const Frame& frame, const Packet& packet, const PerLane<HitPrimitive>& hits,
                     const TexturedSurfaces* surfaces);
void add_hit_details_of_lights(const Packet& packet);

}  // namespace ferry

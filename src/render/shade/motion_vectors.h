#pragma once

#include "render/shade/packet.h"

// These fill in the `motion` of each lane that has been given a first hit.
namespace ferry {

void add_motion_vectors(const Frame& frame, const Packet& packet,
                        const PerLane<HitPrimitive>& hits);
void add_motion_vectors_of_lights(const Frame& frame, const Packet& packet);

}  // namespace ferry

#pragma once

#include "harbor/modelling/model.h"

namespace ferry::harbor {

// With the gaps that are left between containers.
inline constexpr Vec3f kContainerPitch = {12.5f, 2.62f, 2.6f};

// Rows of containers that lie along x, side by side from the frame toward +z.
void add_container_stack(Model& model, const Frame& frame, int rows, int max_tiers, uint64_t seed);
// Its rails run along x on either side of the frame, and its boom reaches out along +z.
void add_gantry_crane(Model& model, const Frame& frame, bool boom_raised);
// A few crates and barrels.
void add_goods(Model& model, const Frame& frame, uint64_t seed);

}  // namespace ferry::harbor

#pragma once

#include "harbor/production/cast/mouse.h"

namespace ferry::harbor {

inline constexpr uint32_t kHairSegments = 5;

// Some of a mouse's hairs, which lie together, over the shutter that opens at `time`. Each hair
// grows in the same place at every time. The fewer a mouse has in all, the thicker they are.
std::vector<Mesh> grow_hairs(const Mouse& mouse, uint64_t first, uint64_t end, double time);

}  // namespace ferry::harbor

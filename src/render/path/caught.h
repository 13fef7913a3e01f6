#pragma once

#include <cstdint>

namespace ferry {

// Which sums of the layer `shadow_catcher` a ray's light is for. To the beauty a shadow catcher is
// a holdout. A camera ray that ends on one is cast twice more, as two paths that have the same
// random numbers, and the layer is the ratio of their light. See journal/shadow-catcher.md.
enum class Caught : uint8_t {
  kNo,       // It is the beauty's.
  kInScene,  // Its path meets every object.
  kInPlate,  // Its path meets only the catchers, which are the objects that the plate has.
  kCount,    // No ray has this. It marks the light that counts the camera rays that were caught.
};

// Where the light's sums begin, among those of the layer.
constexpr uint32_t first_sum_of(Caught caught) { return 3 * (static_cast<uint32_t>(caught) - 1); }

}  // namespace ferry

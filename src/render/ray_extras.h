#pragma once

#include <array>
#include <cstdint>

namespace ferry {

// The part of a ray's state that only some shots use. Each field is zero unless its feature is in
// use, and RayRecord sends only the 16-bit words that are not zero. So a feature costs nothing on
// the wire in a shot that does without it. A camera ray has no extras.
struct RayExtras {
  uint16_t link = 0;  // A path's link class, or a shadow ray's set of blockers.

  std::array<uint16_t, 3> passes{};  // How the ray's light is split among the film's passes.

  uint16_t medium = 0;  // What the ray is travelling through; zero is the air.
  uint16_t panes = 0;
  float span = 0;
};
static_assert(sizeof(RayExtras) == 16, "It must have no padding.");

}  // namespace ferry

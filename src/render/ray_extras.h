#pragma once

#include <cstdint>

#include "render/pass_split.h"

namespace ferry {

// The part of a ray's state that only some shots use. Each field is zero unless its feature is in
// use, and RayRecord sends only the 16-bit words that are not zero. So a feature costs nothing on
// the wire in a shot that does without it. A camera ray has no extras.
struct RayExtras {
  // For a path, the LinkMask of the lights that pass by the object that it left. For a shadow ray,
  // the LinkSet of the objects that can block it.
  uint16_t link = 0;

  PassSplit passes;

  uint16_t medium = 0;  // What the ray is travelling through; zero is the air.

  // These three are for rays that go through thin glass: see panes.h.
  // How many panes a path has crossed since it last scattered. One for a shadow ray that met any.
  uint8_t panes = 0;
  // Zero, unless the path retraces a shadow ray. It is then one more than that ray's light group.
  uint8_t retraced_group = 0;
  // How far behind its origin a path last scattered; or how far ahead a retraced shadow ray ends.
  float span = 0;
};
static_assert(sizeof(RayExtras) == 16, "It must have no padding.");

}  // namespace ferry

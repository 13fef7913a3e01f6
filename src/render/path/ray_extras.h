#pragma once

#include <cstdint>

#include "render/path/pass_split.h"
#include "render/path/solid_stack.h"

namespace ferry {

// The part of a ray's state that only some shots use. Each field is zero unless its feature is in
// use, and RayRecord sends only the 16-bit words that are not zero. So a feature costs nothing on
// the wire in a shot that does without it. A camera ray has no extras.
struct RayExtras {
  // For a path, the LinkMask of the lights that pass by the object that it left. For a shadow ray,
  // the LinkSet of the objects that can block it.
  uint16_t link = 0;

  PassSplit passes;

  SolidStack solids;  // Those that a path is inside.

  // The direction in which a shadow ray was lifted, as Octahedral<8>, until that step is searched.
  // A path uses this and `met_sheets` for its `counted_lights`.
  uint16_t lift = 0;

  // These are for rays that go through thin glass: see panes.h.
  uint16_t met_sheets : 1 = 0;  // Of a shadow ray.
  // Zero, unless the path retraces a shadow ray. It is then one more than that ray's light group.
  uint16_t retraced_group : 7 = 0;
  uint16_t charged_panes : 8 = 0;  // Those of a path's panes that each used one of its bounces.
  // How far behind its origin a path that competes with light sampling last scattered; or how far
  // ahead a retraced shadow ray ends; or the length of a shadow ray's step.
  float span = 0;

  uint32_t clamped_sample : 17 = 0;  // Of a shadow ray's light: see Contribution.
  uint32_t salt : 15 = 0;            // Of a shadow ray: see Frame::salt_of.
};
static_assert(sizeof(RayExtras) == 28, "It must have no padding.");

}  // namespace ferry

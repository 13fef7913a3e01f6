#pragma once

#include "base/error.h"

namespace ferry {

// A ray has reached a state that the renderer cannot hold, for which its shot or its scene is to
// blame. But a ray that was damaged on its way may be so too, so a farm first traces its path
// again.
struct UnfitRay : BadInput {
  using BadInput::BadInput;
};

}  // namespace ferry

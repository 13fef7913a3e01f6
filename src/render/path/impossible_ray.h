#pragma once

#include "base/error.h"

namespace ferry {

// A ray's state contradicts its scene or its shot. That may be one machine's mistake, so its path
// is worth tracing again. But if it happens every time, the scene is damaged or Ferry has a bug.
class ImpossibleRay : public Failure {
 public:
  explicit ImpossibleRay(std::string_view what) : Failure("{}", what) {}
};

}  // namespace ferry

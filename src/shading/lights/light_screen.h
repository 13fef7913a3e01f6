#pragma once

#include "shading/lights/area_lights.h"

namespace ferry {

struct LightProbe {
  static constexpr size_t kMostAtOnce = 64;

  const Ray* ray;
  float limit;
  float time;
};

// Returns a bit for each ray that may hit one of the lights within `slack` times its limit, so that
// only those need ask AreaLights. One ray's walk of the lights' tree is mostly mispredicted
// branches. Here all the rays take each level together, with no branch and in no order.
uint64_t screen_for_lights(const AreaLights& lights, std::span<const LightProbe> probes,
                           float slack = AreaLights::kBeyondMargins);

}  // namespace ferry

#pragma once

#include "shading/shot/shot.h"

namespace ferry::simulator {

// Turns every sun and sky by about 16 degrees, and raises every ball.
inline void move_lights(Shot& shot) {
  const Matrix3d turn{{0.96, 0, -0.28}, {0, 1, 0}, {0.28, 0, 0.96}};
  for (Light& light : shot.lights) {
    if (auto* sun = std::get_if<DistantLight>(&light.source)) {
      sun->direction = turn * sun->direction;
    } else if (auto* sky = std::get_if<EnvironmentLight>(&light.source)) {
      sky->to_world = turn * sky->to_world;
    } else if (auto* area = std::get_if<AreaLight>(&light.source)) {
      if (auto* ball = std::get_if<SphereShape>(&area->shape)) ball->center.y += 0.3;
    }
  }
}

}  // namespace ferry::simulator

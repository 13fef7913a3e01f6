#pragma once

#include "import/pbrt/statement.h"
#include "import/pbrt/transform_directive.h"

namespace ferry::pbrt {

// The statements before WorldBegin. They depend on each other and may come in any order, so they
// are kept until all are known.
struct RenderOptions {
  std::optional<Statement> camera;
  CurrentTransform camera_to_world;
  Vec3d look_at_up;  // In the world, or zero if no LookAt placed the camera.
  Times times;
  bool has_motion = false;  // In the world.
  Statement film;
  Statement filter;
  Statement sampler;
  Statement integrator;
  uint32_t seed = 0;

  // The shot has no lights yet.
  ImportedShot to_shot(const Context& context);
};

}  // namespace ferry::pbrt

#pragma once

#include "shading/lights/emitter_bounds.h"
#include "shading/lights/light_sample.h"
#include "shading/shot.h"

namespace ferry {

// A light with no size: a spot light, or a point light, which is a spot that never falls off.
class Lamp {
 public:
  Lamp(const PointLight& light, Vec3d scene_origin);
  Lamp(const SpotLight& light, Vec3d scene_origin);

  std::optional<LightSample> sample(const Receiver& receiver) const;
  EmitterBounds bounds() const;

 private:
  Vec3f position_;
  Rgb intensity_;
  Vec3f axis_{0, 0, 1};
  // The versines of its angles. Two is the whole sphere.
  float inner_ = 2;
  float outer_ = 2;
};

}  // namespace ferry

#pragma once

#include "shading/lights/emitter_bounds.h"
#include "shading/lights/gobo.h"
#include "shading/lights/ies_profile.h"
#include "shading/lights/light_sample.h"
#include "shading/shot.h"

namespace ferry {

// What shapes a spot's beam within its cone. Any may be null, and all must outlive the lamp.
struct BeamShape {
  const Gobo* gobo = nullptr;
  const IesProfile* profile = nullptr;
  const IesProfile::Layer* layer = nullptr;  // The part of that profile which the lamp emits.
};

// A light that no ray can meet: a spot light, or a point light, which is a spot that never falls
// off. With a radius it shines from a ball of even radiance, and its beam is shaped by the
// direction in which each ray leaves that ball.
class Lamp {
 public:
  Lamp(const PointLight& light, Vec3d scene_origin);
  Lamp(const SpotLight& light, Vec3d scene_origin, BeamShape shape);

  // The sample counts as a delta light's, since it has no rival.
  std::optional<LightSample> sample(const Receiver& receiver, Vec2f u) const;
  EmitterBounds bounds() const;

 private:
  // The factor on the intensity, for light that leaves in this direction.
  float cone_falloff(Vec3f outward) const;
  Rgb shaping(Vec3f outward) const;

  Vec3f position_;
  float radius_ = 0;
  Rgb intensity_;
  Vec3f axis_{0, 0, 1};
  Vec3f up_{0, 1, 0};
  // The versines of its angles. Two is the whole sphere.
  float inner_ = 2;
  float outer_ = 2;
  BeamShape shape_;
};

}  // namespace ferry

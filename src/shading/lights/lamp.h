#pragma once

#include "shading/lights/emitter_bounds.h"
#include "shading/lights/gobo.h"
#include "shading/lights/ies_profile.h"
#include "shading/lights/light_sample.h"
#include "shading/shot/shot.h"

namespace ferry {

// What shapes a spot's beam within its cone. Either may be null, and both must outlive the lamp.
struct BeamShape {
  const Gobo* gobo = nullptr;
  const IesProfile* profile = nullptr;
};

// A light that is found only by sampling it: a spot light, or a point light, which is a spot that
// never falls off. With a radius it shines from a ball of even radiance, and its beam is shaped by
// the direction in which each ray leaves that ball.
class Lamp {
 public:
  Lamp(const PointLight& light, Vec3d scene_origin);
  Lamp(const SpotLight& light, Vec3d scene_origin, BeamShape shape = {});

  // The sample counts as a delta light's, since it has no rival. `anchor` is how far from the
  // receiver's zero the lamp's own is.
  std::optional<LightSample> sample(const Receiver& receiver, Vec2f u, Vec3f anchor = {}) const;
  // Of its ball, as a ray that leaves in this direction carries it.
  Rgb radiance(Vec3f outward) const;
  EmitterBounds bounds() const;
  // For a lamp whose bounds are shaped: about how many times their intensity it sheds toward a
  // point. It is above zero.
  float brightness_toward(Vec3f point) const;

 private:
  // The factor on the intensity, for light that leaves in this direction.
  float cone_falloff(Vec3f outward) const;
  Rgb shaping(Vec3f outward) const;
  double mean_shaping() const;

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

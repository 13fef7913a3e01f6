#pragma once

#include "shading/lights/beam.h"
#include "shading/lights/emitter_bounds.h"
#include "shading/lights/light_sample.h"
#include "shading/shot/shot.h"

namespace ferry {

// A light that is found only by sampling it: a spot light, or a point light, which is a spot that
// never falls off. With a radius it shines from a ball of even radiance, and its beam is shaped by
// the direction in which each ray leaves that ball.
class Lamp {
 public:
  Lamp(const PointLight& light, Vec3d scene_origin);
  Lamp(const SpotLight& light, Vec3d scene_origin, const Gobo* gobo = nullptr,
       const IesProfile* profile = nullptr);

  // The sample counts as a delta light's, since it has no rival. `anchor` is how far from the
  // receiver's zero the lamp's own is.
  std::optional<LightSample> sample(const Receiver& receiver, Vec2f u, Vec3f anchor = {}) const;
  // Of its ball, as a ray that leaves in this direction carries it.
  Rgb radiance(Vec3f outward) const;
  EmitterBounds bounds() const;
  // For a lamp whose bounds are shaped: about how many times their intensity it sheds toward a
  // point. It is above zero.
  float brightness_toward(Vec3f point) const;
  size_t resident_bytes() const { return beam_.resident_bytes(); }

 private:
  Beam beam_;
  Vec3f position_;
  float radius_ = 0;
  Rgb intensity_;
};

}  // namespace ferry

#pragma once

#include <variant>

#include "shading/lights/environment_map.h"

// The lights that are infinitely far away. A pdf here is that of a direction, given the light. A
// guess at the irradiance ignores shadows, and is zero only if none of the light can arrive.
namespace ferry {

class UniformSky {
 public:
  explicit UniformSky(Rgb radiance) : radiance_(radiance) {}

  std::optional<LightSample> sample(const Receiver& receiver, Vec2f u) const;
  Emission emission(const Receiver& receiver, Vec3f direction) const;
  double irradiance_guess(const Receiver& receiver) const;

 private:
  Rgb radiance_;
};

// A distant light: a disk of even radiance, or a single direction.
class Sun {
 public:
  explicit Sun(const DistantLight& light);

  bool is_delta() const { return versine_ == 0; }

  std::optional<LightSample> sample(const Receiver& receiver, Vec2f u) const;
  Emission emission(const Receiver& receiver, Vec3f direction) const;
  double irradiance_guess(const Receiver& receiver) const;

 private:
  Emission within_disk() const;

  Vec3f toward_;
  Rgb irradiance_;
  float versine_;  // Of its angular radius,
  float sine_;     // as is this.
};

using InfiniteLight = std::variant<UniformSky, EnvironmentMap, Sun>;

}  // namespace ferry

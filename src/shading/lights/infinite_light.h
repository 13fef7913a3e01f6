#pragma once

#include <variant>

#include "shading/lights/environment_map.h"
#include "shading/lights/light_course.h"

// The lights that are infinitely far away. A pdf here is that of a direction, given the light. A
// guess at the irradiance ignores shadows, and is zero only if none of the light can arrive.
namespace ferry {

class UniformSky {
 public:
  explicit UniformSky(Rgb radiance) : radiance_(radiance) {}

  LightSamples sample(const Receivers& receivers, WideVec2 u) const;
  Emissions emission(const Receivers& receivers, const WideVec3& direction) const;
  Doubles irradiance_guess(const Receivers& receivers) const;

 private:
  Rgb radiance_;
};

// A distant light: a disk of even radiance, or a single direction.
class Sun {
 public:
  explicit Sun(const DistantLight& light);

  bool is_delta() const { return versine_ == 0; }
  // Of its disk.
  Rgb radiance() const { return irradiance_ / (kPi * sine_ * sine_); }

  LightSamples sample(const Receivers& receivers, WideVec2 u) const;
  Emissions emission(const Receivers& receivers, const WideVec3& direction) const;
  Doubles irradiance_guess(const Receivers& receivers) const;

 private:
  Emissions within_disk() const;

  Vec3f toward_;
  Rgb irradiance_;
  float versine_;  // Of its angular radius,
  float sine_;     // as is this, up to a right angle.
};

// Any of those, which may turn while the shutter is open.
struct InfiniteLight {
  InfiniteLight(auto light, LightTraits its_traits)
      : source(std::move(light)), traits(its_traits) {}

  LightSamples sample(const Receivers& receivers, WideVec2 u) const;
  Emissions emission(const Receivers& receivers, const WideVec3& direction) const;
  Doubles irradiance_guess(const Receivers& receivers) const;
  // The share of its light that a receiver's own next ray would not find as well as a sample does.
  double need_for_samples() const;

  std::variant<UniformSky, EnvironmentMap, Sun> source;
  LightTraits traits;
  std::unique_ptr<const LightCourse> course;
};

}  // namespace ferry

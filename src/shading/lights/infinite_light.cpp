#include "shading/lights/infinite_light.h"

#include "shading/lights/facing_lobe.h"
#include "shading/lights/versine.h"

namespace ferry {
namespace {

// In degrees. A smaller disk would hold too few float directions, and counts as one direction.
constexpr double kLeastSunAngle = 0.01;

}  // namespace

std::optional<LightSample> UniformSky::sample(const Receiver& receiver, Vec2f u) const {
  const Vec3f direction = sample_facing_lobe(receiver, u);
  return LightSample{direction, kInfinity, radiance_, facing_lobe_pdf(receiver, direction), false};
}

Emission UniformSky::emission(const Receiver& receiver, Vec3f direction) const {
  return {radiance_, facing_lobe_pdf(receiver, direction)};
}

double UniformSky::irradiance_guess(const Receiver& receiver) const {
  return (receiver.is_lit_from_both_sides() ? 2 : 1) * std::numbers::pi * average(radiance_);
}

Sun::Sun(const DistantLight& light)
    : toward_(to_float(normalize(-light.direction))),
      irradiance_(light.irradiance),
      versine_(light.angle < kLeastSunAngle ? 0 : versine_of_degrees(light.angle / 2)),
      sine_(std::sqrt(versine_ * (2 - versine_))) {}

Emission Sun::within_disk() const {
  return {irradiance_ / (kPi * sine_ * sine_), 1 / (2 * kPi * versine_)};
}

std::optional<LightSample> Sun::sample(const Receiver& /*receiver*/, Vec2f u) const {
  if (is_delta()) return LightSample{toward_, kInfinity, irradiance_, 1, true};
  const Vec3f direction = Basis::around(toward_).to_world(sample_cone(u, versine_));
  const Emission disk = within_disk();
  return LightSample{direction, kInfinity, disk.radiance, disk.pdf, false};
}

Emission Sun::emission(const Receiver& /*receiver*/, Vec3f direction) const {
  return versine_between(toward_, direction) < versine_ ? within_disk() : Emission{};
}

double Sun::irradiance_guess(const Receiver& receiver) const {
  if (receiver.is_lit_from_both_sides()) return average(irradiance_);
  const float cosine = dot(receiver.normal, toward_) + sine_ + Receiver::kHorizonSlack;
  return double{average(irradiance_)} * clamp(cosine, 0.0f, 1.0f);
}

}  // namespace ferry

#include "shading/lights/lamp.h"

#include "shading/lights/versine.h"

namespace ferry {

Lamp::Lamp(const PointLight& light, Vec3d scene_origin)
    : position_(to_float(light.position - scene_origin)), intensity_(light.intensity) {}

Lamp::Lamp(const SpotLight& light, Vec3d scene_origin)
    : position_(to_float(light.position - scene_origin)),
      intensity_(light.intensity),
      axis_(to_float(normalize(light.direction))),
      inner_(versine_of_degrees(light.inner_angle)),
      outer_(versine_of_degrees(light.outer_angle)) {}

std::optional<LightSample> Lamp::sample(const Receiver& receiver) const {
  const Vec3f offset = position_ - receiver.position;
  const float squared_distance = length_squared(offset);
  if (!std::isnormal(squared_distance)) return std::nullopt;
  const float distance = std::sqrt(squared_distance);
  const Vec3f direction = offset / distance;

  const float off_axis = versine_between(axis_, -direction);
  float falloff = 1;
  if (off_axis > inner_) {
    if (off_axis >= outer_) return std::nullopt;
    const float t = (outer_ - off_axis) / (outer_ - inner_);
    falloff = t * t * (3 - 2 * t);
  }
  // Stopping a little short lets a lamp be put right on a wall.
  return LightSample{.direction = direction,
                     .distance = distance * (1 - 0x1p-14f),
                     .radiance = intensity_ * (falloff / squared_distance),
                     .pdf = 1,
                     .is_delta = true};
}

EmitterBounds Lamp::bounds() const {
  const auto angle = [](float versine) { return elementary::acos(1.0 - versine); };
  const double outer = angle(outer_);
  // Half way through the falloff it is still half as bright.
  const double spread = max(angle((inner_ + outer_) / 2), outer - std::numbers::pi / 2);
  return {.box = {position_, position_},
          .axis = axis_,
          .cos_spread = static_cast<float>(elementary::cos(spread)),
          .cos_fade = static_cast<float>(elementary::cos(outer - spread)),
          .intensity = average(intensity_)};
}

}  // namespace ferry

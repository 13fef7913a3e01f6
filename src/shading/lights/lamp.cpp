#include "shading/lights/lamp.h"

#include "base/math/basis.h"
#include "base/sampling/warp.h"
#include "shading/lights/shapes.h"

namespace ferry {
namespace {

// The direction and distance from a receiver to a lamp.
struct Approach {
  Vec3f direction;
  float distance;
  // The squared distance at which a point light would give the same irradiance.
  float squared_distance;
};

// Turns the approach to a ball's centre into one to a point sampled uniformly over the ball's cone.
// From inside, the ball counts as a point that is no nearer than its radius.
Approach spread_over_ball(const Approach& center, float radius, Vec2f u) {
  if (center.distance <= radius) return {center.direction, center.distance, square(radius)};
  const float sine = radius / center.distance;
  const float one_plus_cosine = 1 + safe_sqrt(1 - square(sine));
  const Vec3f local = sample_cone(u, square(sine) / one_plus_cosine);
  const float half_chord = safe_sqrt(square(sine) - (square(local.x) + square(local.y)));
  return {Basis::around(center.direction).to_world(local),
          center.distance * max(0.0f, local.z - half_chord),
          center.squared_distance * one_plus_cosine / 2};
}

}  // namespace

Lamp::Lamp(const PointLight& light, Vec3d scene_origin)
    : position_(to_float(light.position - scene_origin)), intensity_(light.intensity) {}

Lamp::Lamp(const SpotLight& light, Vec3d scene_origin, const Gobo* gobo, const IesProfile* profile)
    : beam_(light, gobo, profile),
      position_(to_float(light.position - scene_origin)),
      radius_(static_cast<float>(light.radius)),
      intensity_(beam_.normalized(light.intensity)) {}

std::optional<LightSample> Lamp::sample(const Receiver& receiver, Vec2f u, Vec3f anchor) const {
  const Vec3f offset = position_ - receiver.about(anchor).position;
  const float squared_distance = length_squared(offset);
  if (!std::isnormal(squared_distance)) return std::nullopt;
  const float distance = std::sqrt(squared_distance);
  Approach approach{offset / distance, distance, squared_distance};
  if (radius_ > 0) approach = spread_over_ball(approach, radius_, u);

  const float falloff = beam_.cone_falloff(-approach.direction);
  if (falloff == 0) return std::nullopt;
  const Rgb intensity = filtered_light(intensity_, beam_.shaping(-approach.direction));
  // Stopping short by a few roundings lets a lamp be put right on a wall.
  const float margin = shadow_margin(abs(position_), offset * 4, margin_of_anchor(anchor));
  return LightSample{.direction = approach.direction,
                     .distance = max(0.0f, approach.distance - margin),
                     .radiance = intensity * (falloff / approach.squared_distance),
                     .pdf = 1,
                     .is_delta = true};
}

Rgb Lamp::radiance(Vec3f outward) const {
  const float falloff = beam_.cone_falloff(outward);
  if (falloff == 0) return {};
  const float spread = falloff / max(kPi * square(radius_), 1e-24f);
  return scaled_light(filtered_light(intensity_, beam_.shaping(outward)), Rgb::gray(spread));
}

EmitterBounds Lamp::bounds() const {
  const double outer = beam_.reach();
  const double spread = beam_.half_way();
  const Vec3f reach{radius_, radius_, radius_};
  return {.box = {position_ - reach, position_ + reach},
          .axis = beam_.axis(),
          .cos_spread = static_cast<float>(elementary::cos(spread)),
          .cos_fade = static_cast<float>(elementary::cos(outer - spread)),
          .intensity = average(intensity_) * beam_.mean_shaping(),
          .is_shaped = beam_.has_shaping()};
}

float Lamp::brightness_toward(Vec3f point) const {
  return judged_by_center(point - position_, radius_, [&](Vec3f outward) {
    return to_float(min(average(beam_.shaping(outward)) / beam_.mean_shaping(), 1e9));
  });
}

}  // namespace ferry

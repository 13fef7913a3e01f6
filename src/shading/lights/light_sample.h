#pragma once

#include <optional>

#include "base/math/lanes.h"
#include "base/name_id.h"
#include "geometry/ray.h"
#include "shading/lights/light_controls.h"
#include "shading/material/texture_binding.h"

namespace ferry {

// The point that is being lit. It holds only what a path's record does, so that whoever finishes
// the next ray can work out the same pdf.
template <Real T>
struct ReceiverOf {
  Vec3<T> position;
  // The side that takes light, or zero for both. It is rounded to within kNormalError radians, so
  // a light that far under its horizon must still have a chance.
  Vec3<T> normal;
  // The LinkClass of its object among the sets of receivers.
  std::conditional_t<std::is_same_v<T, float>, uint32_t, Words> unlinked = 0;
  Vec3<T> excess{};  // Of the position, as in a ray.
  T time = 0;        // Of its path. It may be left zero unless the lights move.

  static constexpr float kNormalError = 0.02f;
  // Added to a cosine, it leaves a light at that limit a fair chance and not a vanishing one.
  static constexpr float kHorizonSlack = 1.5f * kNormalError;

  // The same receiver, in plain floats about that point.
  ReceiverOf about(Vec3<T> anchor) const {
    return {position - anchor - excess, normal, unlinked, {}, time};
  }
  auto is_lit_from_both_sides() const { return normal.x == 0 && normal.y == 0 && normal.z == 0; }
};
using Receiver = ReceiverOf<float>;
using Receivers = ReceiverOf<Floats>;

inline Receiver receiver_at_start(const Ray& ray) { return {ray.origin, {}, 0, ray.excess}; }

inline Receivers widen(const Receiver& one) {
  return {widen(one.position), widen(one.normal), one.unlinked, widen(one.excess), one.time};
}
inline Receiver in_lane(const Receivers& all, int lane) {
  return {in_lane(all.position, lane), in_lane(all.normal, lane), all.unlinked[lane],
          in_lane(all.excess, lane), all.time[lane]};
}

template <Real T>
struct LightSampleOf {
  Vec3<T> direction;  // Of unit length.
  T distance = 0;     // Where a shadow ray ends, clear of the light's own surface; may be infinite.
  RgbOf<T> radiance;  // Incident; for a delta light, the irradiance on a surface that faces it.
  // Over solid angle, the choice of light included; for a delta light, that choice's alone.
  T pdf = 0;
  decltype(pdf > 0) is_delta = false;
};
using LightSample = LightSampleOf<float>;
using LightSamples = LightSampleOf<Floats>;  // A lane without a sample has a pdf of zero.

inline LightSamples select(Mask mask, const LightSamples& a, const LightSamples& b) {
  return {select(mask, a.direction, b.direction), select(mask, a.distance, b.distance),
          select(mask, a.radiance, b.radiance), select(mask, a.pdf, b.pdf),
          (mask && a.is_delta) || (!mask && b.is_delta)};
}

// For lights that are sampled a lane at a time. `sample(lane)` gives an optional LightSample.
template <typename Sample>
LightSamples sample_each(Mask lanes, Sample sample) {
  PerLane<LightSample> each;
  for (const int lane : lanes) {
    if (const std::optional<LightSample> found = sample(lane)) each[lane] = *found;
  }
  return {gather(each, &LightSample::direction), gather(each, &LightSample::distance),
          gather(each, &LightSample::radiance), gather(each, &LightSample::pdf),
          gather(each, &LightSample::is_delta)};
}

// Whose light a sample is, and where it lies on the emitter's texture, if there is one. The value
// there multiplies its radiance.
struct LightOrigin {
  LightTraits traits;
  const TextureBinding* texture = nullptr;
  Vec2f uv;
  NameKey object = 0;  // Of a row of the light table, or that a light of the shot lies on.
};

template <Real T>
struct EmissionOf {
  RgbOf<T> radiance;
  T pdf = 0;  // With which `Lights::sample` would have chosen this direction and light.
};
using Emission = EmissionOf<float>;
using Emissions = EmissionOf<Floats>;

}  // namespace ferry

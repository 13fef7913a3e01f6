#pragma once

#include "shading/lights/lights.h"
#include "support/chi_square.h"

namespace ferry::testing {

using ferry::in_lane;
using LightSource = decltype(Light::source);

inline Lights make_lights(const std::vector<LightSource>& sources,
                          std::span<const EmissiveTriangle> table = {},
                          const TexelImage& image = {}, Vec3d scene_origin = {}) {
  std::vector<Light> lights;
  for (const LightSource& source : sources) lights.push_back({"", source});
  return {lights, table, scene_origin, [&](const std::string& /*name*/) { return image; }};
}

struct DrawnLight : LightSample, LightOrigin {};

inline std::optional<DrawnLight> in_lane(const LightSamples& all,
                                         const PerLane<LightOrigin>& texels, int lane) {
  if (all.pdf[lane] == 0) return std::nullopt;
  return DrawnLight{{in_lane(all.direction, lane), all.distance[lane], in_lane(all.radiance, lane),
                     all.pdf[lane], all.is_delta[lane]},
                    texels[lane]};
}

// For one receiver.
inline std::optional<DrawnLight> draw(const Lights& lights, const Receiver& receiver, Vec2f u_point,
                                      Vec2f u_choice) {
  PerLane<LightOrigin> texels;
  const LightSamples all =
      lights.sample(Mask::first(1), widen(receiver), widen(u_point), widen(u_choice), texels);
  return in_lane(all, texels, 0);
}

inline std::optional<DrawnLight> draw(const Lights& lights, const Receiver& receiver,
                                      Uniform& uniform) {
  const Vec2f u_point = uniform.pair();
  return draw(lights, receiver, u_point, uniform.pair());
}

inline Vec3d any_direction(Uniform& uniform) {
  const double z = 1 - 2.0 * uniform();
  const double azimuth = 2 * std::numbers::pi * uniform();
  return {std::sqrt(1 - z * z) * std::cos(azimuth), std::sqrt(1 - z * z) * std::sin(azimuth), z};
}

// What a ray finds in this direction: the nearest area light and, as if that let them through,
// the infinite lights. So the pdf is that of `sample`, if no area light hides another.
inline Emission look(const Lights& lights, const Receiver& receiver, Vec3f direction) {
  Emission sum;
  if (const auto hit = lights.intersect({receiver.position, direction})) {
    sum = lights.surface(receiver, direction, *hit).emission;
  }
  lights.look_at_sky(false, Mask::first(1), widen(receiver), widen(direction),
                     [&](const Emissions& seen, const LightTraits&) {
                       sum = {sum.radiance + in_lane(seen.radiance, 0), sum.pdf + seen.pdf[0]};
                     });
  return sum;
}

inline ::testing::AssertionResult samples_match_pdf(const Lights& lights,
                                                    const Receiver& receiver) {
  return directions_match(
      [&](Uniform& uniform) -> std::optional<Vec3f> {
        const auto sample = draw(lights, receiver, uniform);
        return sample ? std::optional(sample->direction) : std::nullopt;
      },
      [&](Vec3f direction) { return look(lights, receiver, direction).pdf; });
}

// Of samples of area lights, how many a ray does not find with the same radiance and pdf.
inline int samples_that_rays_miss(const Lights& lights, const Receiver& receiver) {
  Uniform uniform;
  int missed = 0;
  for (int drawn = 0; drawn < 10'000;) {
    const auto sample = draw(lights, receiver, uniform);
    if (!sample || sample->is_delta) continue;
    ++drawn;
    const Emission found = look(lights, receiver, sample->direction);
    missed += !(found.radiance == sample->radiance && std::abs(found.pdf / sample->pdf - 1) < 1e-5);
    EXPECT_FALSE(lights.occludes({receiver.position, sample->direction}, sample->distance));
  }
  return missed;
}

// In the red channel, by light sampling alone, with nothing in the way.
inline double irradiance(const Lights& lights, const Receiver& receiver, int samples = 200'000) {
  Uniform uniform;
  double sum = 0;
  for (int i = 0; i < samples; ++i) {
    if (const auto sample = draw(lights, receiver, uniform)) {
      sum += sample->radiance.r * max(0.0f, dot(sample->direction, receiver.normal)) / sample->pdf;
    }
  }
  return sum / samples;
}

}  // namespace ferry::testing

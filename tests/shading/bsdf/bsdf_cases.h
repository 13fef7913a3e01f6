#pragma once

#include <optional>
#include <ostream>
#include <vector>

#include "shading/bsdf/bsdf.h"
#include "support/chi_square.h"

namespace ferry::testing {

inline constexpr Rgb kWhite = Rgb::gray(1);

// Off both axes, so that a mix-up of x and y shows.
inline Vec3f direction_at(float cosine) {
  const float sine = std::sqrt(1 - cosine * cosine);
  return {0.6f * sine, -0.8f * sine, cosine};
}

struct BsdfValue {
  Rgb value;
  float pdf;
};

struct BsdfSample {
  Vec3f wi;
  Rgb weight;
  float pdf;
  float roughness;
};

// A Bsdf with one surface, in its first lane.
class LoneBsdf {
 public:
  LoneBsdf(const SurfaceParameters& surface, Vec3f wo, bool from_outside)
      : bsdf_(Mask::first(1), {surface}, widen(wo), from_outside) {}
  LoneBsdf(const SurfaceParameters& surface, const SurfaceExtras& extras, Vec3f wo,
           bool from_outside = true)
      : LoneBsdf(surface, PerLane<SurfaceExtras>{extras}, wo, from_outside) {}

  BsdfValue evaluate(Vec3f wi) const {
    const BsdfValues all = bsdf_.evaluate(widen(wi));
    return {in_lane(all.value, 0), all.pdf[0]};
  }
  std::optional<BsdfSample> sample(Vec2f u_direction, float u_lobe) const {
    const BsdfSamples all = bsdf_.sample(widen(u_direction), u_lobe);
    if (in_lane(all.weight, 0) == Rgb{}) return std::nullopt;
    return BsdfSample{in_lane(all.wi, 0), in_lane(all.weight, 0), all.pdf[0], all.roughness[0]};
  }
  bool spreads() const { return bsdf_.spreads()[0]; }
  bool spreads_through() const { return bsdf_.spreads_through()[0]; }
  float eta() const { return bsdf_.eta()[0]; }

 private:
  LoneBsdf(const SurfaceParameters& surface, const PerLane<SurfaceExtras>& extras, Vec3f wo,
           bool from_outside)
      : bsdf_(Mask::first(1), {surface}, widen(wo), from_outside, false,
              extras[0] == SurfaceExtras{} ? nullptr : &extras) {}

  Bsdf bsdf_;
};

struct Scattered {
  Vec3d reflected;
  Vec3d transmitted;
};

// The mean sample weight on each side, a channel an axis.
inline Scattered measure_albedo(const LoneBsdf& bsdf, int samples = 100'000) {
  Scattered sum;
  Uniform uniform;
  for (int i = 0; i < samples; ++i) {
    const float u_lobe = (static_cast<float>(i) + 0.5f) / static_cast<float>(samples);
    const auto sample = bsdf.sample(uniform.pair(), u_lobe);
    if (!sample) continue;
    const Vec3d weight = {sample->weight.r, sample->weight.g, sample->weight.b};
    (sample->wi.z > 0 ? sum.reflected : sum.transmitted) += weight / samples;
  }
  return sum;
}

struct BsdfCase {
  const char* name;
  SurfaceParameters surface;
  bool from_outside = true;
  SurfaceExtras extras;

  friend void PrintTo(const BsdfCase& c, std::ostream* out) { *out << c.name; }
};

// Every lobe alone, and mixtures of them, with and without delta lobes.
inline std::vector<BsdfCase> bsdf_cases() {
  const Rgb gold = {1, 0.77f, 0.34f};
  const SurfaceParameters glass = {.base_color = kWhite, .transmission_weight = 1};
  const SurfaceParameters everything = {.base_color = gold,
                                        .metalness = 0.3f,
                                        .roughness = 0.45f,
                                        .specular_weight = 0.8f,
                                        .specular_color = {0.7f, 1, 0.9f},
                                        .transmission_weight = 0.4f,
                                        .diffuse_transmission = {0.1f, 0.2f, 0.3f},
                                        .coat_weight = 0.6f,
                                        .coat_roughness = 0.3f,
                                        .coat_absorption = 0.05f};
  return {
      {"Lambert", {}},
      {"Translucent", {.base_color = gold * 0.3f, .diffuse_transmission = {0.2f, 0.5f, 0.1f}}},
      {"OnlyTranslucent", {.base_color = {}, .diffuse_transmission = kWhite}},
      {"OverfullTranslucent", {.base_color = kWhite, .diffuse_transmission = kWhite}},
      {"Plastic", {.base_color = kWhite, .roughness = 0.3f, .specular_weight = 1}},
      {"BlackPlastic", {.base_color = {}, .specular_weight = 1, .ior = 2}},
      {"PolishedPlastic", {.roughness = 0, .specular_weight = 1}},
      {"GlossyMetal", {.base_color = gold, .metalness = 1, .roughness = 0.2f}},
      {"RoughMetal", {.base_color = gold, .metalness = 1, .roughness = 1}},
      {"GlassFromOutside", glass},
      {"GlassFromInside", glass, false},
      {"Bubble", {.roughness = 0.8f, .ior = 0.75f, .transmission_weight = 1}},
      {"Sheet", {.base_color = gold, .transmission_weight = 1, .thin_walled = 1}},
      {"SmoothCoat", {.base_color = gold, .coat_weight = 1}},
      {"RoughCoat", {.base_color = gold, .coat_weight = 1, .coat_roughness = 0.4f}},
      {"CarPaint", {.base_color = gold, .metalness = 0.7f, .specular_weight = 1, .coat_weight = 1}},
      {"SmoothGlassInDiffuse", {.roughness = 0, .transmission_weight = 0.5f}},
      {"EverythingFromOutside", everything},
      {"EverythingFromInside", everything, false},
      {"BrushedMetal", {.base_color = gold, .metalness = 1}, true, {.anisotropy = 0.8f}},
      {"BrushedMirror",
       {.metalness = 1, .roughness = 0.15f},
       true,
       {.anisotropy = -0.7f, .anisotropy_model = AnisotropyModel::kGltf}},
      {"BrushedGlassFromOutside", glass, true, {.anisotropy = 0.6f}},
      {"BrushedGlassFromInside", glass, false, {.anisotropy = -0.6f}},
      {"Velvet", {.base_color = {}}, true, {.sheen_color = gold, .sheen_roughness = 0.3f}},
      {"Fuzz", {.base_color = {}}, true, {.fuzz_weight = 1, .fuzz_color = gold}},
      {"FuzzOnVelvet",
       {},
       true,
       {.sheen_color = gold, .fuzz_weight = 0.7f, .fuzz_roughness = 0.8f}},
      {"Plaster", {.base_color = gold}, true, {.diffuse_roughness = 1}},
      {"ClassicPlaster", {}, true, {.diffuse_roughness = 0.6f, .classic_oren_nayar = 1}},
      {"SchlickPlastic",
       {.metalness = 0.2f, .specular_weight = 1, .specular_color = gold * 0.3f},
       true,
       {.schlick_specular = 1}},
      {"DullGlassFromOutside",
       glass,
       true,
       {.glass_specular_weight = 0.3f, .glass_specular_color = gold}},
      {"DullGlassFromInside", glass, false, {.glass_specular_weight = 0}},
      {"BrightGlass", glass, true, {.glass_specular_weight = 4}},
      {"EverythingInItsOwnColor",
       everything,
       true,
       {.metal_weight = 0.5f, .separate_colors = 1, .metal_color = gold * 0.5f}},
      {"EverythingWithExtras",
       everything,
       true,
       {.sheen_color = gold, .anisotropy = 0.5f, .coat_anisotropy = -0.5f, .coat_color = gold}},
  };
}

}  // namespace ferry::testing

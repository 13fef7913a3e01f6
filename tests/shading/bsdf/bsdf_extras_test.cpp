#include "shading/bsdf/bsdf_cases.h"

namespace ferry::testing {
namespace {

constexpr float kCosines[] = {1, 0.7f, 0.3f, 0.1f, 0.02f};
constexpr SurfaceParameters kBlack{.base_color = {}};

Vec3f direction(float cosine, double azimuth) {
  const double sine = std::sqrt(1.0 - square(cosine));
  return to_float(Vec3d{sine * std::cos(azimuth), sine * std::sin(azimuth), cosine});
}

// The least and the most light that a white surface gives back, over many views and anisotropies.
std::pair<double, double> energies(SurfaceParameters surface, bool from_outside = true) {
  const double eta =
      surface.transmission_weight == 0 ? 1 : std::pow(surface.ior, from_outside ? 1 : -1);
  std::pair<double, double> range{9, 0};
  surface.base_color = kWhite;
  for (const float roughness : {0.15f, 0.4f, 0.7f, 1.0f}) {
    surface.roughness = surface.coat_roughness = roughness;
    for (const float anisotropy : {0.01f, -0.5f, 0.9f, 1.0f}) {
      const SurfaceExtras extras{.anisotropy = anisotropy, .coat_anisotropy = anisotropy};
      for (const float cosine : kCosines) {
        for (const double azimuth : {0.0, 2.2, std::numbers::pi / 2}) {
          const Scattered sum = measure_albedo(
              LoneBsdf(surface, extras, direction(cosine, azimuth), from_outside), 20'000);
          const double energy = sum.reflected.x + sum.transmitted.x * eta * eta;
          range = {min(range.first, energy), max(range.second, energy)};
        }
      }
    }
  }
  return range;
}

TEST(Anisotropy, WhiteMetalVanishesInAFurnace) {
  const auto [least, most] = energies({.metalness = 1});
  EXPECT_GT(least, 0.96);
  EXPECT_LT(most, 1.02);
}

TEST(Anisotropy, WhiteDielectricsVanishInAFurnace) {
  for (const SurfaceParameters& surface :
       {SurfaceParameters{.specular_weight = 1}, {.coat_weight = 1}}) {
    const auto [least, most] = energies(surface);
    EXPECT_GT(least, 0.98);
    EXPECT_LT(most, 1.02);
  }
  for (const bool from_outside : {true, false}) {
    const auto [least, most] = energies({.transmission_weight = 1}, from_outside);
    EXPECT_GT(least, 0.97);
    EXPECT_LT(most, 1.03);
  }
}

// The textbook's formulas, in angles and in double precision, with each standard's two alphas.
TEST(Anisotropy, ReflectionIsTorranceSparrow) {
  const double open_pbr = 0.25 * std::sqrt(2 / (1 + 0.4 * 0.4));
  for (const auto& [extras, alphas] :
       {std::pair{SurfaceExtras{.anisotropy = 0.6f}, std::array{open_pbr, 0.4 * open_pbr}},
        {{.anisotropy = -0.6f}, {0.4 * open_pbr, open_pbr}},
        {{.anisotropy = 0.6f, .anisotropy_model = AnisotropyModel::kGltf},
         {0.25 + 0.75 * 0.36, 0.25}}}) {
    const double ax = alphas[0];
    const double ay = alphas[1];
    const auto lambda = [&](Vec3d v) {
      const double phi = std::atan2(v.y, v.x);
      return (std::hypot(1, std::hypot(ax * std::cos(phi), ay * std::sin(phi)) *
                                std::tan(std::acos(v.z))) -
              1) /
             2;
    };
    for (const float cosine : {0.9f, 0.5f, 0.1f}) {
      const Vec3d wo = to_double(direction_at(cosine));
      const Vec3d wi = normalize(Vec3d{-0.1, 0.9, 0.5});
      const Vec3d m = normalize(wo + wi);
      const double phi = std::atan2(m.y, m.x);
      const double slope =
          std::tan(std::acos(m.z)) * std::hypot(std::cos(phi) / ax, std::sin(phi) / ay);
      const double d =
          1 / (std::numbers::pi * ax * ay * std::pow(m.z, 4) * square(1 + square(slope)));
      // A black metal has Schlick's Fresnel term, and gets nothing back from between its facets.
      const double expected =
          d * std::pow(1 - dot(wo, m), 5) / (1 + lambda(wo) + lambda(wi)) / (4 * wo.z);
      const LoneBsdf metal({.base_color = {}, .metalness = 1}, extras, to_float(wo));
      EXPECT_NEAR(metal.evaluate(to_float(wi)).value.r / expected, 1, 1e-3);
    }
  }
}

// KHR_materials_sheen's formula. Its masking is a curve that was fitted to Smith's, and is up to
// 13% from it at a roughness of one half.
double gltf_sheen(Vec3d wo, Vec3d wi, double roughness) {
  const double alpha = square(roughness);
  const auto fit = [t = square(1 - alpha)](double x) {
    return mix(21.5473, 25.3245, t) /
               (1 + mix(3.82987, 3.32435, t) * std::pow(x, mix(0.19823, 0.16801, t))) +
           mix(-1.97760, -1.27393, t) * x + mix(-4.32054, -4.85967, t);
  };
  const auto lambda = [&](double x) {
    return std::exp(x < 0.5 ? fit(x) : 2 * fit(0.5) - fit(1 - x));
  };
  const double sine = std::sqrt(1 - square(normalize(wo + wi).z));
  const double d = (2 + 1 / alpha) * std::pow(sine, 1 / alpha) / (2 * std::numbers::pi);
  return d / (1 + lambda(wo.z) + lambda(wi.z)) / (4 * wo.z);
}

TEST(Sheen, FollowsTheFormulaOfGltf) {
  for (const float roughness : {0.3f, 0.5f, 0.8f, 1.0f}) {
    for (const float cos_o : {0.8f, 0.5f, 0.2f}) {
      for (const float cos_i : {0.9f, 0.4f, 0.1f}) {
        const Vec3f wo = direction(cos_o, 0);
        const Vec3f wi = direction(cos_i, 1);
        const LoneBsdf velvet(kBlack, {.sheen_color = kWhite, .sheen_roughness = roughness}, wo);
        const double ratio =
            velvet.evaluate(wi).value.r / gltf_sheen(to_double(wo), to_double(wi), roughness);
        EXPECT_NEAR(ratio, 1, roughness == 0.5f ? 0.15 : 0.06) << roughness;
      }
    }
  }
}

TEST(Sheen, IsReciprocal) {
  const SurfaceExtras extras{.sheen_color = kWhite};
  const Vec3f a = direction(0.7f, 0);
  const Vec3f b = direction(0.15f, 1);
  EXPECT_NEAR(LoneBsdf(kBlack, extras, a).evaluate(b).value.r / b.z,
              LoneBsdf(kBlack, extras, b).evaluate(a).value.r / a.z, 1e-5);
}

TEST(Sheen, TakesFromTheLayersBelowWhatItReflects) {
  for (const SurfaceParameters& surface :
       {SurfaceParameters{.base_color = kWhite},
        {.base_color = kWhite, .metalness = 0.5f, .coat_weight = 1},
        {.base_color = kWhite, .roughness = 0, .transmission_weight = 1, .thin_walled = 1}}) {
    for (const float roughness : {0.0f, 0.2f, 0.55f, 1.0f}) {
      for (const float cosine : kCosines) {
        const SurfaceExtras extras{.sheen_color = kWhite, .sheen_roughness = roughness};
        const Scattered sum =
            measure_albedo(LoneBsdf(surface, extras, direction_at(cosine)), 200'000);
        EXPECT_NEAR(sum.reflected.x + sum.transmitted.x, 1, 0.015) << roughness << " " << cosine;
      }
    }
  }
}

TEST(Fuzz, TakesFromTheLayersBelowWhatItReflects) {
  for (const float roughness : {0.0f, 0.2f, 0.55f, 1.0f}) {
    for (const float cosine : kCosines) {
      const SurfaceExtras extras{
          .sheen_color = kWhite, .fuzz_weight = 1, .fuzz_roughness = roughness};
      const LoneBsdf cloth({.base_color = kWhite}, extras, direction_at(cosine));
      EXPECT_NEAR(measure_albedo(cloth).reflected.x, 1, 0.015) << roughness << " " << cosine;
    }
  }
}

TEST(CoatColor, TintsTheBaseAndNotTheCoatsOwnReflection) {
  const SurfaceParameters surface{.base_color = kWhite, .coat_weight = 0.5f, .coat_darkening = 0};
  const Vec3d found =
      measure_albedo(LoneBsdf(surface, {.coat_color = {1, 0.5f, 0}}, direction_at(1))).reflected;
  EXPECT_LT(length(found - (Vec3d{1, 0.75, 0.5} * 0.98 + Vec3d{1, 1, 1} * 0.02)), 0.003);
}

// Oren and Nayar's equation 30, in angles.
TEST(DiffuseRoughness, TheClassicModelIsOrenAndNayars) {
  const double variance = 0.25;
  for (const double azimuth : {0.0, 1.0, 3.0}) {
    const Vec3f wi = direction(0.4f, azimuth);
    const double expected = 1 - 0.5 * variance / (variance + 0.33) +
                            0.45 * variance / (variance + 0.09) * max(std::cos(azimuth), 0.0) *
                                std::sin(std::acos(0.4)) * std::tan(std::acos(0.8));
    const LoneBsdf clay({.base_color = kWhite},
                        {.diffuse_roughness = 0.5f, .classic_oren_nayar = 1}, direction(0.8f, 0));
    EXPECT_NEAR(clay.evaluate(wi).value.r * std::numbers::pi / wi.z, expected, 1e-5);
  }
}

TEST(DiffuseRoughness, TheOtherIsReciprocalAndVanishesInAFurnace) {
  for (const float roughness : {1e-6f, 0.3f, 1.0f}) {
    const SurfaceExtras extras{.diffuse_roughness = roughness};
    for (const float cosine : kCosines) {
      const Vec3f a = direction(cosine, 0);
      const Vec3f b = direction(0.5f, 0.5);
      EXPECT_NEAR(measure_albedo(LoneBsdf({.base_color = kWhite}, extras, a)).reflected.x, 1, 0.01);
      EXPECT_NEAR(LoneBsdf({}, extras, a).evaluate(b).value.r / b.z,
                  LoneBsdf({}, extras, b).evaluate(a).value.r / a.z, 1e-5);
    }
  }
}

TEST(SchlickSpecular, FollowsItsCurveAndLeavesTheRestToTheBase) {
  const Rgb face_on{0.6f, 0.2f, 0};
  for (const float cosine : kCosines) {
    const Vec3f wo = direction_at(cosine);
    SurfaceParameters surface{
        .base_color = {}, .roughness = 0, .specular_weight = 1, .specular_color = face_on};
    const Vec3d mirrored = measure_albedo(LoneBsdf(surface, {.schlick_specular = 1}, wo)).reflected;
    surface.base_color = kWhite;
    for (int i = 0; i < 3; ++i) {
      EXPECT_NEAR(mirrored[i], face_on[i] + (1 - face_on[i]) * std::pow(1 - cosine, 5), 1e-3);
      for (const float roughness : {0.0f, 0.3f, 1.0f}) {
        surface.roughness = roughness;
        EXPECT_NEAR(measure_albedo(LoneBsdf(surface, {.schlick_specular = 1}, wo)).reflected[i], 1,
                    0.015);
      }
    }
  }
}

TEST(GlassSpecular, ScalesAndTintsTheReflectionAndLetsTheRestThrough) {
  const SurfaceParameters glass{.base_color = kWhite, .roughness = 0, .transmission_weight = 1};
  const SurfaceExtras extras{.glass_specular_weight = 2, .glass_specular_color = {1, 0.5f, 0}};
  const Scattered sum = measure_albedo(LoneBsdf(glass, extras, direction_at(1)));
  EXPECT_LT(length(sum.reflected - Vec3d{0.08, 0.04, 0}), 1e-3);
  EXPECT_LT(length(sum.transmitted * 2.25 - Vec3d{0.92, 0.92, 0.92}), 1e-3);
  const LoneBsdf trapped(glass, {.glass_specular_weight = 0, .glass_specular_color = {}},
                         direction_at(0.3f), false);
  EXPECT_NEAR(measure_albedo(trapped).reflected.z, 1, 1e-4);
}

TEST(GlassSpecular, RoughGlassStillVanishesInAFurnace) {
  for (const float weight : {0.0f, 0.5f, 2.0f}) {
    for (const float roughness : {0.2f, 0.5f, 1.0f}) {
      for (const float cosine : kCosines) {
        for (const bool outside : {true, false}) {
          const Scattered sum = measure_albedo(
              LoneBsdf({.base_color = kWhite, .roughness = roughness, .transmission_weight = 1},
                       {.glass_specular_weight = weight}, direction_at(cosine), outside));
          EXPECT_NEAR(sum.reflected.x + sum.transmitted.x * std::pow(1.5, outside ? 2 : -2), 1,
                      0.03)
              << weight << ", " << roughness << ", " << cosine << ", " << outside;
        }
      }
    }
  }
}

TEST(SeparateColors, EachLayerHasItsOwn) {
  const SurfaceParameters surface{.base_color = {1, 0, 0},
                                  .metalness = 0.5f,
                                  .roughness = 0,
                                  .ior = 1,
                                  .transmission_weight = 0.5f};
  const SurfaceExtras extras{.metal_weight = 0.8f,
                             .separate_colors = 1,
                             .metal_color = {0, 1, 0},
                             .glass_color = {0, 0, 1}};
  const Scattered sum = measure_albedo(LoneBsdf(surface, extras, direction_at(1)));
  EXPECT_LT(length(sum.reflected - Vec3d{0.25, 0.4, 0}), 1e-3);
  EXPECT_LT(length(sum.transmitted - Vec3d{0, 0, 0.25}), 1e-3);
}

TEST(RoughGlass, VanishesInAFurnaceEvenIfItsIndexIsNearOne) {
  for (const float ior : {1.003f, 1.01f, 1.03f}) {
    for (const float roughness : {0.1f, 0.3f, 1.0f}) {
      for (const float cosine : {0.01f, 0.05f, 0.1f, 0.15f, 0.5f}) {
        for (const bool from_outside : {true, false}) {
          const SurfaceParameters glass{
              .base_color = kWhite, .roughness = roughness, .ior = ior, .transmission_weight = 1};
          const Scattered sum = measure_albedo(LoneBsdf(glass, direction_at(cosine), from_outside));
          EXPECT_NEAR(sum.reflected.x + sum.transmitted.x * std::pow(ior, from_outside ? 2 : -2), 1,
                      0.03)
              << ior << ", " << roughness << ", " << cosine << ", " << from_outside;
        }
      }
    }
  }
}

}  // namespace
}  // namespace ferry::testing

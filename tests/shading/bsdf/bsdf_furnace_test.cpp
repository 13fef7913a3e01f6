#include "shading/bsdf/bsdf_cases.h"

namespace ferry::testing {
namespace {

constexpr float kCosines[] = {1, 0.7f, 0.3f, 0.1f, 0.02f};
constexpr float kRoughnesses[] = {0, 0.1f, 0.3f, 0.63f, 1};

// The tables' error and the estimate's noise.
constexpr double kTolerance = 0.01;

// Of the brightest channel. Refraction changes radiance by eta^2 without changing the energy.
double energy(const SurfaceParameters& surface, float cosine, bool from_outside = true) {
  const Scattered scattered = measure_albedo(LoneBsdf(surface, direction_at(cosine), from_outside));
  const bool refracts = surface.transmission_weight > 0 && surface.thin_walled == 0;
  const double eta = !refracts ? 1 : from_outside ? surface.ior : 1 / surface.ior;
  return max_component(scattered.reflected + scattered.transmitted * (eta * eta));
}

void expect_lossless(const char* name, SurfaceParameters surface) {
  surface.base_color = kWhite;
  for (const float roughness : kRoughnesses) {
    surface.roughness = roughness;
    surface.coat_roughness = roughness;
    for (const float cosine : kCosines) {
      EXPECT_NEAR(energy(surface, cosine), 1, kTolerance)
          << name << ", roughness " << roughness << ", cosine " << cosine;
    }
  }
}

TEST(BsdfFurnace, WhiteOpaqueSurfacesVanish) {
  expect_lossless("metal", {.metalness = 1});
  expect_lossless("plastic", {.specular_weight = 1});
  expect_lossless("faint plastic", {.specular_weight = 0.5f, .ior = 1.1f});
  expect_lossless("matched plastic", {.specular_weight = 1, .ior = 1});
  expect_lossless("inverted plastic", {.specular_weight = 1, .ior = 0.4f});
  expect_lossless("coat", {.coat_weight = 1});
  expect_lossless("dense coat", {.coat_weight = 1, .coat_ior = 3, .coat_darkening = 0});
  expect_lossless("paint", {.metalness = 0.5f, .specular_weight = 1, .coat_weight = 0.7f});
}

TEST(BsdfFurnace, WhiteSheetsVanish) {
  expect_lossless("sheet", {.transmission_weight = 1, .thin_walled = 1});
  expect_lossless("paper", {.specular_weight = 1, .diffuse_transmission = kWhite});
}

TEST(BsdfFurnace, WhiteSolidGlassVanishes) {
  for (const float ior : {0.7f, 1.0f, 1.01f, 1.5f, 2.4f}) {
    for (const float roughness : kRoughnesses) {
      const SurfaceParameters glass = {
          .base_color = kWhite, .roughness = roughness, .ior = ior, .transmission_weight = 1};
      for (const float cosine : kCosines) {
        // A critical angle that lies this near the surface has a test of its own, RoughGlass.
        if (ior == 1.01f && cosine < 0.3f) continue;
        SCOPED_TRACE(::testing::Message()
                     << "ior " << ior << ", roughness " << roughness << ", cosine " << cosine);
        EXPECT_NEAR(energy(glass, cosine, true), 1, kTolerance);
        EXPECT_NEAR(energy(glass, cosine, false), 1, kTolerance);
      }
    }
  }
}

TEST(BsdfFurnace, NoMixtureGainsEnergy) {
  Uniform uniform;
  const auto weight = [&] { return saturate(2 * uniform() - 0.5f); };
  for (int i = 0; i < 100; ++i) {
    const SurfaceParameters surface = {.base_color = {1, weight(), weight()},
                                       .metalness = weight(),
                                       .roughness = weight(),
                                       .specular_weight = weight(),
                                       .specular_color = {weight(), weight(), 1},
                                       .ior = 0.5f + 2 * uniform(),
                                       .transmission_weight = weight(),
                                       .thin_walled = 1,
                                       .diffuse_transmission = Rgb::gray(weight()),
                                       .coat_weight = weight(),
                                       .coat_roughness = weight(),
                                       .coat_ior = 0.5f + 2 * uniform(),
                                       .coat_darkening = weight()};
    EXPECT_LT(energy(surface, uniform()), 1 + kTolerance) << i;
  }
}

TEST(BsdfFurnace, ACoatThatDoesNotDarkenKeepsTheBaseColour) {
  const SurfaceParameters surface = {
      .base_color = Rgb::gray(0.5f), .coat_weight = 1, .coat_darkening = 0};
  EXPECT_NEAR(energy(surface, 1), 0.04 + 0.96 * 0.5, 0.002);
}

}  // namespace
}  // namespace ferry::testing

#include "shading/bsdf/hair_lobe.h"

#include "base/math/elementary.h"
#include "shading/bsdf/bsdf.h"
#include "support/chi_square.h"

namespace ferry::testing {
namespace {

class Fibre {
 public:
  Fibre(const SurfaceExtras& extras, float sine, float offset)
      : wo_(widen(Vec3f{sine, 0, std::sqrt(1 - sine * sine)})), bsdf_(false, {}, wo_, true) {
    bsdf_.add_hair(Mask::first(1), wo_, offset, {SurfaceParameters{.ior = 1.55f}}, {extras});
  }

  Rgb value(Vec3f wi) const { return in_lane(bsdf_.evaluate(widen(wi)).value, 0); }
  double pdf(Vec3f wi) const { return bsdf_.evaluate(widen(wi)).pdf[0]; }
  std::pair<Vec3f, Rgb> sample(Uniform& uniform) const {
    const Vec2f u = uniform.pair();
    const BsdfSamples all = bsdf_.sample(widen(u), uniform());
    return {in_lane(all.wi, 0), in_lane(all.weight, 0)};
  }
  // By the midpoint rule, so without `sample`.
  Vec3d integral() const {
    constexpr int kSteps = 160;
    constexpr float kStep = kPi / kSteps;
    Vec3d sum;
    for (uint32_t i = 0; i < kSteps; ++i) {
      const float along = (to_float(i) + 0.5f) * kStep;
      for (uint32_t j = 0; j < kSteps; ++j) {
        const float round = 2 * to_float(j) * kStep;
        const float ring = std::sin(along);
        const Rgb c = value({std::cos(along), ring * std::sin(round), ring * std::cos(round)});
        sum += Vec3d{c.r, c.g, c.b} * (2.0 * ring * kStep * kStep);
      }
    }
    return sum;
  }
  Vec3f mean_direction() const {
    Uniform uniform;
    Vec3f sum;
    for (int i = 0; i < 4000; ++i) sum += sample(uniform).first;
    return normalize(sum);
  }

 private:
  WideVec3 wo_;
  Bsdf bsdf_;
};

TEST(HairLobe, AClearFibreLosesNoLight) {
  for (const float roughness : {0.25f, 0.6f, 1.0f}) {
    for (const auto& [sine, offset] : {std::pair(0.0f, 0.0f), {0.6f, -0.7f}, {-0.999f, 0.99f}}) {
      const Fibre fibre({.hair_roughness = roughness, .hair_radial_roughness = roughness}, sine,
                        offset);
      EXPECT_NEAR(fibre.integral().y, 1, 2e-3) << roughness << " " << sine;
    }
  }
}

TEST(HairLobe, EverySampleOfAClearFibreWeighsOneWhateverItsRoughness) {
  Uniform uniform;
  for (const float along : {0.0f, 0.02f, 0.3f, 1.0f}) {
    for (const float round : {0.0f, 0.3f, 1.0f}) {
      for (const float sine : {-0.9f, 0.0f, 0.5f}) {
        const Fibre fibre({.hair_roughness = along, .hair_radial_roughness = round}, sine,
                          2 * sine);
        for (int i = 0; i < 2000; ++i) {
          const auto [wi, weight] = fibre.sample(uniform);
          ASSERT_NEAR(weight.g, 1, 1e-4);
          ASSERT_NEAR(length(wi), 1, 1e-5);
        }
      }
    }
  }
}

TEST(HairLobe, LightThroughItsMiddleIsAbsorbedAsInASlab) {
  const double face = square(0.55 / 2.55);
  const auto expected = [&](double absorption) {
    const double passed = std::exp(-2 * absorption);
    return face + square(1 - face) * passed / (1 - passed * face);
  };
  const Vec3d dyed = Fibre({.hair_transmittance = {0.9f, 0.5f, 0.1f}}, 0, 0).integral();
  EXPECT_NEAR(dyed.x, expected(-std::log(0.9)), 1e-3);
  EXPECT_NEAR(dyed.z, expected(-std::log(0.1)), 1e-3);
  const Vec3d brown = Fibre({.hair_melanin = 0.6f, .hair_redness = 0.25f}, 0, 0).integral();
  EXPECT_NEAR(brown.y, expected(-std::log(0.4) * (0.75 * 0.697 + 0.25 * 0.4)), 1e-3);
  const SurfaceExtras grey{.hair_color = Rgb::gray(0.1f)};
  EXPECT_NEAR(Fibre(grey, 0, 0).integral().y, expected(square(std::log(0.1) / 5.8884)), 1e-3);
  EXPECT_NEAR(hair_albedo({grey}).g[0], 0.1, 1e-5);
}

TEST(HairLobe, EachOrderGoesWhereARayThroughAGlassRodWould) {
  const SurfaceExtras smooth{.hair_roughness = 0.03f,
                             .hair_radial_roughness = 0.03f,
                             .hair_tilt = 3.0f / 360,
                             .hair_r_tint = {},
                             .hair_tt_tint = {},
                             .hair_trt_tint = {}};
  const double outer = std::asin(0.5);
  const double inner = std::asin(0.5 / 1.55);
  const std::tuple<Rgb SurfaceExtras::*, double, double> kCases[] = {
      {&SurfaceExtras::hair_r_tint, 2 * outer, -6},
      {&SurfaceExtras::hair_tt_tint, std::numbers::pi + 2 * (outer - inner), 3},
      {&SurfaceExtras::hair_trt_tint, 2 * outer - 4 * inner, 12}};
  for (const auto& [tint, round, toward_tip] : kCases) {
    SurfaceExtras extras = smooth;
    extras.*tint = Rgb::gray(1);
    const Vec3f wi = Fibre(extras, 0, 0.5f).mean_direction();
    EXPECT_NEAR(std::asin(wi.x), radians(toward_tip), 0.01);
    EXPECT_NEAR(std::remainder(std::atan2(wi.y, wi.z) - round, 2 * kPi), 0, 0.01);
  }
}

TEST(HairLobe, SamplesFollowTheDensity) {
  const std::tuple<SurfaceExtras, float, float> kCases[] = {
      {{}, 0.3f, 0.4f},
      {{.hair_melanin = 0.8f, .hair_roughness = 0.9f, .hair_radial_roughness = 0.95f},
       -0.5f,
       -0.8f},
      {{.hair_tt_radial_scale = 3, .hair_tilt = -0.05f, .hair_tt_tint = {0.1f, 0, 0}},
       0.97f,
       0.98f}};
  for (const auto& [extras, sine, offset] : kCases) {
    const Fibre fibre(extras, sine, offset);
    // Its rings lie round the fibre.
    EXPECT_TRUE(directions_match(
        [&](Uniform& uniform) {
          const Vec3f wi = fibre.sample(uniform).first;
          return Vec3f{wi.y, wi.z, wi.x};
        },
        [&](Vec3f w) {
          return fibre.pdf({w.z, w.x, w.y});
        }))
        << sine;
  }
}

TEST(HairLobe, ItsLogarithmHasTheBitsOfALoneNumbers) {
  for (uint32_t bits = bits_of(0x1p-126f); bits < bits_of(kInfinity); bits += 9973) {
    for (const float x : {float_of_bits(bits), float_of_bits(bits_of(1.4142135f) + bits % 5 - 2)})
      ASSERT_EQ(elementary::log(Floats(x))[0], elementary::log(x)) << x;
  }
}

}  // namespace
}  // namespace ferry::testing

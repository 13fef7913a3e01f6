#include "shading/bsdf/bsdf.h"

#include "shading/bsdf/bsdf_cases.h"

namespace ferry::testing {
namespace {

class EveryBsdf : public ::testing::TestWithParam<BsdfCase> {
 protected:
  static LoneBsdf seen_at(float cosine) {
    return {GetParam().surface, GetParam().extras, direction_at(cosine), GetParam().from_outside};
  }
};

INSTANTIATE_TEST_SUITE_P(Cases, EveryBsdf, ::testing::ValuesIn(bsdf_cases()),
                         ::testing::PrintToStringParamName());

TEST_P(EveryBsdf, SamplesFollowThePdf) {
  for (const float cosine : {1.0f, 0.6f, 0.15f}) {
    const LoneBsdf bsdf = seen_at(cosine);
    const auto sample = [&](Uniform& uniform) -> std::optional<Vec3f> {
      const Vec2f u = uniform.pair();
      const auto drawn = bsdf.sample(u, uniform());
      if (!drawn || drawn->pdf == 0) return std::nullopt;
      return drawn->wi;
    };
    EXPECT_TRUE(directions_match(sample, [&](Vec3f wi) { return bsdf.evaluate(wi).pdf; }))
        << "cosine " << cosine;
  }
}

TEST_P(EveryBsdf, WeightIsValueOverPdf) {
  Uniform uniform;
  for (int i = 0; i < 10'000; ++i) {
    const LoneBsdf bsdf = seen_at(uniform());
    const Vec2f u = uniform.pair();
    const auto sample = bsdf.sample(u, uniform());
    if (!sample || sample->pdf == 0) continue;
    const BsdfValue evaluated = bsdf.evaluate(sample->wi);
    ASSERT_EQ(sample->pdf, evaluated.pdf);
    for (int c = 0; c < 3; ++c)
      ASSERT_FLOAT_EQ(sample->weight[c], evaluated.value[c] / evaluated.pdf);
  }
}

// A direction with a value and no density would be lit by light samples alone.
TEST_P(EveryBsdf, CanSampleWhereverItScatters) {
  Uniform uniform;
  for (int i = 0; i < 10'000; ++i) {
    const LoneBsdf bsdf = seen_at(uniform());
    const Vec3f wi = direction_at(2 * uniform() - 1) * (i % 2 == 0 ? 1.0f : -1.0f);
    const BsdfValue evaluated = bsdf.evaluate(wi);
    if (is_black(evaluated.value)) continue;
    ASSERT_GT(evaluated.pdf, 0);
    ASSERT_TRUE(wi.z > 0 ? bsdf.spreads() : bsdf.spreads_through());
  }
}

TEST(Bsdf, WithNoLayersIsExactlyLambert) {
  const Rgb color = {0.2f, 0.5f, 0.9f};
  const LoneBsdf bsdf({.base_color = color}, direction_at(0.8f), false);
  EXPECT_EQ(bsdf.evaluate(direction_at(0.6f)).value, color * (0.6f * kInversePi));
  EXPECT_TRUE(is_black(bsdf.evaluate(direction_at(-0.6f)).value));
  EXPECT_FALSE(bsdf.spreads_through());
}

TEST(Bsdf, SmoothGlassObeysSnellAndFresnel) {
  const SurfaceParameters glass = {.base_color = kWhite, .roughness = 0, .transmission_weight = 1};
  // At Brewster's angle one polarisation passes whole, and the other reflects (5/13)^2.
  const float brewster = std::cos(std::atan(1.5f));
  const LoneBsdf entering(glass, direction_at(brewster), true);
  EXPECT_FALSE(entering.spreads());
  const double reflected = 25.0 / 169 / 2;
  const Scattered scattered = measure_albedo(entering);
  EXPECT_NEAR(scattered.reflected.x, reflected, 1e-4);
  EXPECT_NEAR(scattered.transmitted.x, (1 - reflected) / 2.25, 1e-4);
  const Vec3f refracted = entering.sample({}, 0.9f)->wi;
  EXPECT_LT(length(refracted + direction_at(std::sqrt(1 - brewster * brewster))), 1e-6);

  const Scattered face_on = measure_albedo(LoneBsdf(glass, direction_at(1), false));
  EXPECT_NEAR(face_on.transmitted.x, 0.96 * 2.25, 1e-4);
  const Scattered trapped = measure_albedo(LoneBsdf(glass, direction_at(0.74f), false));
  EXPECT_NEAR(trapped.reflected.x, 1, 1e-6);
}

TEST(Bsdf, SheetsAndMatchedGlassDoNotBendRays) {
  const Vec3f wo = direction_at(0.4f);
  for (const SurfaceParameters& surface :
       {SurfaceParameters{.roughness = 0, .transmission_weight = 1, .thin_walled = 1},
        SurfaceParameters{.roughness = 0.7f, .ior = 1, .transmission_weight = 1}}) {
    const auto sample = LoneBsdf(surface, wo, true).sample({0.2f, 0.7f}, 0.9f);
    EXPECT_EQ(sample->pdf, 0);
    EXPECT_LT(length(sample->wi + wo), 1e-6);
  }
}

TEST(Bsdf, MetalHasItsColourFaceOnAndItsTintAt82Degrees) {
  const SurfaceParameters metal = {.base_color = {0.9f, 0.6f, 0.3f},
                                   .metalness = 1,
                                   .roughness = 0,
                                   .specular_color = {1, 0.8f, 0.5f}};
  const Rgb face_on = LoneBsdf(metal, direction_at(1), true).sample({}, 0.5f)->weight;
  const Rgb edge = LoneBsdf(metal, direction_at(1.0f / 7), true).sample({}, 0.5f)->weight;
  for (int c = 0; c < 3; ++c) {
    const double f0 = metal.base_color[c];
    EXPECT_NEAR(face_on[c], f0, 1e-6);
    EXPECT_NEAR(edge[c], metal.specular_color[c] * (f0 + (1 - f0) * std::pow(6.0 / 7, 5)), 1e-6);
  }
}

// The specular lobes against the textbook's formulas, in angles and in double precision.
TEST(Bsdf, GlossyReflectionIsTorranceSparrow) {
  const double alpha = 0.25;
  const auto tan_squared = [](Vec3d v) { return std::pow(std::tan(std::acos(v.z)), 2); };
  const auto lambda = [&](Vec3d v) {
    return (std::sqrt(1 + alpha * alpha * tan_squared(v)) - 1) / 2;
  };
  for (const float cosine : {0.9f, 0.5f, 0.1f}) {
    const Vec3d wo = to_double(direction_at(cosine));
    const Vec3d wi = normalize(Vec3d{-0.4, 0.9, 0.5});
    const Vec3d m = normalize(wo + wi);
    const double d = 1 / (std::numbers::pi * std::pow(alpha * m.z * m.z, 2) *
                          std::pow(1 + tan_squared(m) / (alpha * alpha), 2));
    const double in = std::acos(dot(wo, m));
    const double out = std::asin(std::sin(in) / 1.5);
    const double fresnel = (std::pow(std::sin(in - out) / std::sin(in + out), 2) +
                            std::pow(std::tan(in - out) / std::tan(in + out), 2)) /
                           2;
    const double expected = d * fresnel / (1 + lambda(wo) + lambda(wi)) / (4 * wo.z);
    for (const SurfaceParameters& surface :
         {SurfaceParameters{.base_color = {}, .specular_weight = 1},
          SurfaceParameters{.transmission_weight = 1},
          SurfaceParameters{.base_color = {}, .coat_weight = 1, .coat_roughness = 0.5f}}) {
      const Rgb value = LoneBsdf(surface, to_float(wo), true).evaluate(to_float(wi)).value;
      const float single =
          surface.transmission_weight > 0 ? glass_albedo(cosine, 0.5f, 1.5f)[0] : 1;
      EXPECT_NEAR(value.r * single / expected, 1, 1e-4);
    }
  }
}

// Two stacked interfaces, and the compensation of metals and sheets, scale by wo alone.
// For glass, that is before the light that met a second facet is given back.
TEST(Bsdf, IsReciprocalWithOneInterface) {
  for (const SurfaceParameters& surface :
       {SurfaceParameters{.base_color = kWhite * 0.4f, .diffuse_transmission = kWhite * 0.3f},
        SurfaceParameters{.specular_weight = 0.7f},
        SurfaceParameters{.coat_weight = 1, .coat_absorption = 0.1f},
        SurfaceParameters{.coat_weight = 0.5f, .coat_roughness = 0.4f},
        SurfaceParameters{.transmission_weight = 1}}) {
    Uniform uniform;
    for (int i = 0; i < 2000; ++i) {
      const Vec3f wo = direction_at(0.05f + 0.95f * uniform());
      const LoneBsdf forward(surface, wo, true);
      const Vec2f u = uniform.pair();
      const auto sample = forward.sample(u, uniform());
      if (!sample || sample->pdf == 0 || std::abs(sample->wi.z) < 0.05f) continue;
      const Vec3f wi = sample->wi;
      const Vec3f flip = {1, 1, std::copysign(1.0f, wi.z)};
      const auto first_bounce = [&](Vec3f from, Vec3f to, bool outside) {
        const float value = LoneBsdf(surface, from, outside).evaluate(to).value.g / std::abs(to.z);
        if (surface.transmission_weight == 0) return value;
        return value * glass_albedo(from.z, surface.roughness, outside ? 1.5f : 1 / 1.5f)[0];
      };
      const float there = first_bounce(wo, wi, true);
      const float back = first_bounce(wi * flip, wo * flip, wi.z > 0);
      const bool refracted = wi.z < 0 && surface.transmission_weight > 0;
      ASSERT_NEAR(back / there, refracted ? 2.25 : 1, 5e-3);
    }
  }
}

class Hostile {
 public:
  float number() {
    return pick({0, 0, 1, 1, uniform_(), uniform_(), uniform_(), -1, 1e-40f, 1e-20f, 1e-7f, 0.045f,
                 kOneMinusEpsilon, 1.0021f, 1.5f, 1e30f, kInfinity, -kInfinity, std::nanf("")});
  }
  Rgb color() {
    return uniform_() < 0.5f ? Rgb::gray(number()) : Rgb{number(), number(), number()};
  }
  float unit() { return pick({0, 0.5f, kOneMinusEpsilon, uniform_(), uniform_()}); }
  float cosine() { return pick({0, 1e-40f, 1e-12f, 1e-5f, 1e-3f, 1, uniform_(), uniform_()}); }
  bool flag() { return uniform_() < 0.5f; }

  SurfaceParameters surface() {
    return {color(), number(), number(), number(), color(),  number(), number(),
            flag(),  color(),  number(), number(), number(), number(), number()};
  }

  SurfaceExtras extras() {
    if (flag()) return {};
    return {color(),  number(), number(),
            number(), 0,        flag() ? AnisotropyModel::kGltf : AnisotropyModel::kOpenPbr,
            color()};
  }

 private:
  float pick(std::initializer_list<float> choices) {
    return choices.begin()[static_cast<size_t>(uniform_() * static_cast<float>(choices.size()))];
  }

  Uniform uniform_;
};

bool is_sound(Rgb c) { return is_finite(c) && c.r >= 0 && c.g >= 0 && c.b >= 0; }

TEST(Bsdf, HostileInputGivesNothingNegativeOrInfinite) {
  Hostile hostile;
  for (int i = 0; i < 1'000'000; ++i) {
    const SurfaceParameters surface = hostile.surface();
    const Vec3f wo = direction_at(hostile.cosine());
    const LoneBsdf bsdf(surface, hostile.extras(), wo, hostile.flag());
    ASSERT_TRUE(is_sound(in_lane(albedo({surface}), 0))) << i;
    const Vec3f other = direction_at(hostile.cosine());
    for (const Vec3f wi : {wo, -wo, Vec3f{-wo.x, -wo.y, wo.z}, other, -other}) {
      const BsdfValue evaluated = bsdf.evaluate(wi);
      ASSERT_TRUE(is_sound(evaluated.value) && is_sound(Rgb::gray(evaluated.pdf))) << i;
    }
    const Vec2f u = {hostile.unit(), hostile.unit()};
    const auto sample = bsdf.sample(u, hostile.unit());
    if (!sample) continue;
    ASSERT_TRUE(is_sound(sample->weight) && is_sound(Rgb::gray(sample->pdf))) << i;
    ASSERT_NEAR(length(sample->wi), 1, 1e-4) << i;
  }
}

// A lobe that only its neighbours have must change no bit of a lane.
TEST(Bsdf, NoLaneDependsOnItsNeighbours) {
  Hostile hostile;
  const std::vector<BsdfCase> cases = bsdf_cases();
  const auto directions = [&] {
    return gather([&](int) { return direction_at(hostile.cosine()); });
  };
  const auto numbers = [&] { return gather([&](int) { return hostile.unit(); }); };
  for (size_t i = 0; i < 20'000; ++i) {
    PerLane<SurfaceParameters> surfaces;
    PerLane<SurfaceExtras> extras;
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      surfaces[lane] =
          hostile.flag() ? hostile.surface() : cases[(i + lane) % cases.size()].surface;
      extras[lane] = hostile.flag() ? hostile.extras() : cases[(i + lane) % cases.size()].extras;
    }
    const WideVec3 wo = directions();
    const WideVec3 wi = directions() * Floats(i % 2 == 0 ? 1 : -1);
    const Mask outside = numbers() < 0.5f;
    const std::array u = {numbers(), numbers(), numbers()};
    const Bsdf together(true, surfaces, wo, outside, false, &extras);
    const BsdfValues values = together.evaluate(wi);
    const BsdfSamples samples = together.sample({u[0], u[1]}, u[2]);
    for (int lane = 0; lane < kLaneCount; ++lane) {
      const LoneBsdf alone(surfaces[lane], extras[lane], in_lane(wo, lane), outside[lane]);
      const BsdfValue value = alone.evaluate(in_lane(wi, lane));
      ASSERT_EQ(
          std::tuple(value.value, value.pdf, alone.spreads(), alone.spreads_through(), alone.eta()),
          std::tuple(in_lane(values.value, lane), values.pdf[lane], together.spreads()[lane],
                     together.spreads_through()[lane], together.eta()[lane]));
      const auto sample = alone.sample({u[0][lane], u[1][lane]}, u[2][lane]);
      ASSERT_EQ(sample ? sample->weight : Rgb{}, in_lane(samples.weight, lane));
      if (!sample) continue;
      ASSERT_EQ(std::tuple(sample->wi, sample->pdf, sample->roughness),
                std::tuple(in_lane(samples.wi, lane), samples.pdf[lane], samples.roughness[lane]));
    }
  }
}

}  // namespace
}  // namespace ferry::testing

#include "shading/lights/light_fixtures.h"

namespace ferry::testing {
namespace {

using std::numbers::pi;

constexpr Rgb kWhite = Rgb::gray(1);
constexpr Receiver kFloor{{0, 0, 0}, {0, 1, 0}};
constexpr Receiver kMote{{0, 0, 0}, {}};

AreaLight beamed(decltype(AreaLight::shape) shape, AreaBeam beam) {
  return {.shape = std::move(shape), .radiance = kWhite, .beam = std::move(beam)};
}

RectangleShape ceiling(double side, std::string image = "") {
  return {{0, 1, 0}, {side, 0, 0}, {0, 0, side}, std::move(image)};
}

// It is dim and uneven, but for one bright texel.
TexelImage screen() {
  TexelImage image{48, 32, TexelFormat::kFloat};
  for (uint32_t i = 0; i < 48 * 32; ++i)
    image.texels.push_back(std::bit_cast<uint32_t>(i == 9 * 48 + 14 ? 500.0f : i % 48 / 100.0f));
  return image;
}

// The mean of the estimates of the irradiance, and their deviation over that.
std::pair<double, double> estimate(const Lights& lights, const Receiver& receiver) {
  constexpr int kSamples = 200'000;
  Uniform uniform;
  double sum = 0;
  double squares = 0;
  for (int i = 0; i < kSamples; ++i) {
    const auto sample = draw(lights, receiver, uniform);
    const double one = sample ? sample->radiance.r * sample->direction.y / sample->pdf : 0;
    sum += one / kSamples;
    squares += one * one / kSamples;
  }
  return {sum, std::sqrt(max(0.0, squares / (sum * sum) - 1))};
}

struct Case {
  std::string name;
  AreaLight light;
};

class EachPattern : public ::testing::TestWithParam<Case> {};

INSTANTIATE_TEST_SUITE_P(
    , EachPattern,
    ::testing::Values(
        Case{"narrow_cone", beamed(ceiling(3), {.cone_angle = 20, .cone_softness = 0.5f})},
        Case{"wide_cone", beamed(ceiling(1), {.cone_angle = 70, .cone_softness = 1})},
        Case{"cone_over_an_edge",
             beamed(DiskShape{{1.5, 1, 0}, {0.1, -1, 0}, 1.6}, {.cone_angle = 25})},
        Case{"focus", beamed(DiskShape{{0.3, 1, 0}, {0, -1, 0.2}, 2}, {.focus = 12})},
        Case{"tinted_focus", beamed(ceiling(4), {.focus = 12, .focus_tint = {0.5f, 0, 0}})},
        Case{"sphere", beamed(SphereShape{{0.5, 2, 0}, 1.5}, {.cone_angle = 15, .focus = 30})},
        Case{"askew", beamed(ceiling(5), {.cone_angle = 20, .axis = {1, -1, 0}})},
        Case{"image", beamed(ceiling(3, "screen"), {})},
        Case{"image_in_a_cone", beamed(ceiling(9, "screen"), {.cone_angle = 18})}),
    [](const auto& test) { return test.param.name; });

TEST_P(EachPattern, SamplesFollowThePdf) {
  const Lights lights = make_lights({GetParam().light}, {}, screen());
  EXPECT_TRUE(samples_match_pdf(lights, kFloor));
  EXPECT_TRUE(samples_match_pdf(lights, kMote));
}

TEST_P(EachPattern, ARayAlongASampleFindsItsRadianceAndPdf) {
  const Lights lights =
      make_lights({GetParam().light, PointLight{{0, 9, 0}, kWhite}}, {}, screen());
  EXPECT_LE(samples_that_rays_miss(lights, kFloor),
            2);  // Rounding can take a direction over an edge.
}

TEST_P(EachPattern, SamplingMissesNoLightThatRaysFind) {
  const Lights lights = make_lights({GetParam().light}, {}, screen());
  constexpr int kSide = 600;
  double found = 0;
  for (int i = 0; i < kSide; ++i) {
    for (int j = 0; j < kSide; ++j) {
      const double radius = std::sqrt((i + 0.5) / kSide);
      const double turn = 2 * pi * (j + 0.5) / kSide;
      const Vec3d direction{radius * std::cos(turn), std::sqrt(1 - radius * radius),
                            radius * std::sin(turn)};
      found += look(lights, kFloor, to_float(direction)).radiance.r * pi / (kSide * kSide);
    }
  }
  EXPECT_NEAR(estimate(lights, kFloor).first / found, 1, 0.025);
}

TEST(AreaPatterns, ACeilingShedsItsClosedFormWithLittleNoiseHoweverNarrowItsBeam) {
  const Receiver aside{{30, 0, -10}, {0, 1, 0}};
  for (const float angle : {0.05f, 2.0f, 30.0f}) {
    const auto [mean, noise] =
        estimate(make_lights({beamed(ceiling(200), {.cone_angle = angle})}), aside);
    EXPECT_NEAR(mean / (pi * square(std::sin(angle * pi / 180))), 1, 5e-3) << angle;
    EXPECT_LT(noise, 0.4) << angle;
  }
  for (const float focus : {4.0f, 1000.0f}) {
    const DiskShape disk{{0, 1, 0}, {0, -1, 0}, 200};
    const auto [mean, noise] = estimate(make_lights({beamed(disk, {.focus = focus})}), aside);
    EXPECT_NEAR(mean / (2 * pi / (focus + 2)), 1, 5e-3) << focus;
    EXPECT_LT(noise, 0.4) << focus;
  }
}

TEST(AreaPatterns, AnImageIsSampledWhereItIsBright) {
  // Sampled evenly, its one bright texel would make this over 15.
  EXPECT_LT(estimate(make_lights({beamed(ceiling(1, "screen"), {})}, {}, screen()), kFloor).second,
            4);
}

TEST(AreaPatterns, FogIsSampledWithinABeam) {
  const Lights lights =
      make_lights({beamed(DiskShape{{0, 5, 0}, {0, -1, 0}, 1}, {.cone_angle = 5})});
  PerLane<LightSegment> segments;
  segments[0] = {{-50, 0, 0}, {1, 0, 0}, 100, 0.01f, 0.6f};
  const ChosenLight chosen = lights.choose(Mask::first(1), segments, 0, {0.5f, 0.5f})[0];
  const EquiangularDistances distances(segments[0], chosen.outline.value());
  const double half_width = 1 + 5 * std::tan(5 * pi / 180);
  for (const auto& [u, side] : {std::pair{0.0, -1.0}, {1.0, 1.0}}) {
    EXPECT_GT((distances.sample(u) - 50) * side, half_width);
    EXPECT_LT((distances.sample(u) - 50) * side, 1.5 * half_width);
  }
}

TEST(DistantLights, MayBeWiderThanAHemisphere) {
  const Lights lights = make_lights({DistantLight{{0, 1, 0}, Rgb::gray(kPi), 270}});
  EXPECT_TRUE(samples_match_pdf(lights, kFloor));
  EXPECT_NEAR(irradiance(lights, kFloor), pi / 2, 0.02);  // The lowest 45 degrees of the sky.
}

}  // namespace
}  // namespace ferry::testing

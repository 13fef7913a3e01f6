#include "shading/lights/light_fixtures.h"

namespace ferry::testing {
namespace {

using std::numbers::pi;
using Mapping = EnvironmentLight::Mapping;

constexpr Rgb kWhite = Rgb::gray(1);
constexpr Receiver kFloor{{0, 0, 0}, {0, 1, 0}};
constexpr Receiver kMote{{0, 0, 0}, {}};

TexelImage paint(uint32_t width, uint32_t height, auto value_at) {
  TexelImage image{width, height, TexelFormat::kFloat};
  for (uint32_t y = 0; y < height; ++y) {
    for (uint32_t x = 0; x < width; ++x) {
      image.texels.push_back(std::bit_cast<uint32_t>(static_cast<float>(value_at(x, y))));
    }
  }
  return image;
}

Lights environment(Mapping mapping, const TexelImage& image, const Matrix3d& to_world = {}) {
  return make_lights({EnvironmentLight{kWhite, "image", mapping, to_world}}, {}, image);
}

TEST(InfiniteLights, SamplesFollowThePdf) {
  const LightSource sky = EnvironmentLight{kWhite};
  const LightSource sun = DistantLight{{1, -2, 0.5}, Rgb::gray(5), 40};
  const LightSource ball = AreaLight{SphereShape{{-2, 2, 0}}, Rgb::gray(4)};
  for (const auto& sources : {std::vector{sky}, {sun}, {sun, ball, sky}}) {
    EXPECT_TRUE(samples_match_pdf(make_lights(sources), kFloor));
    EXPECT_TRUE(samples_match_pdf(make_lights(sources), kMote));
  }
}

TEST(InfiniteLights, ShedTheirClosedFormIrradiance) {
  EXPECT_NEAR(irradiance(make_lights({EnvironmentLight{kWhite}}), kFloor), pi, 2e-3);
  for (const double angle : {0.0, 0.001, 0.53, 60.0}) {
    const Lights lights = make_lights({DistantLight{{3, -4, 0}, Rgb::gray(10), angle}});
    EXPECT_NEAR(irradiance(lights, kFloor), 8, 0.02) << angle;
    EXPECT_EQ(look(lights, kFloor, {-0.6f, 0.8f, 0}).pdf > 0, angle > 0.01);
  }
}

TEST(InfiniteLights, ARaySeesTheSunsDiskAndNothingBesideIt) {
  const Lights lights =
      make_lights({DistantLight{{0, -1, 0}, kWhite, 0}, DistantLight{{0, -1, 0}, kWhite, 0.5}});
  const auto at = [&](float degrees) {
    const Vec3f direction{std::sin(radians(degrees)), std::cos(radians(degrees)), 0};
    return look(lights, kFloor, direction).radiance.r;
  };
  EXPECT_NEAR(at(0.249f) * pi * square(std::sin(radians(0.25))), 1, 1e-5);
  EXPECT_EQ(at(0.251f), 0);
}

TEST(InfiniteLights, NeitherALampNorTheSunStarvesTheOther) {
  const auto lamp_share = [](float sun, float lamp) {
    const Lights lights = make_lights(
        {DistantLight{{0, -1, 0}, Rgb::gray(sun)}, PointLight{{0, 1, 0}, Rgb::gray(lamp)}});
    int to_lamp = 0;
    for (int i = 0; i < 1000; ++i) {
      to_lamp += draw(lights, kFloor, {}, {i / 1000.0f}).value().distance < kInfinity;
    }
    return to_lamp / 1000.0;
  };
  EXPECT_GT(lamp_share(100, 1), 0.05);
  EXPECT_LT(lamp_share(100, 1), 0.25);
  EXPECT_GT(lamp_share(1, 100), 0.75);
  EXPECT_LT(lamp_share(1, 100), 0.95);
}

class EachMapping : public ::testing::TestWithParam<Mapping> {};
INSTANTIATE_TEST_SUITE_P(, EachMapping,
                         ::testing::Values(Mapping::kLatitudeLongitude, Mapping::kEqualArea));

TEST_P(EachMapping, SamplesFollowThePdfUnderAnyMatrix) {
  const TexelImage image =
      paint(24, 13, [](int x, int y) { return x == 5 && y == 4 ? 300 : (x * 7 + y * y) % 5; });
  const Matrix3d turn = Transform::rotate(50, {1, 2, 3}).linear;
  const Matrix3d squash = turn * Transform::scale({-3, 2, 4}).linear;
  EXPECT_TRUE(samples_match_pdf(environment(GetParam(), image, turn), kMote));
  EXPECT_TRUE(samples_match_pdf(environment(GetParam(), image, squash), kFloor));
}

TEST_P(EachMapping, ASmoothImageIsSampledFairlyThroughASmallGrid) {
  const TexelImage image = paint(1024, 512, [](int x, int y) { return 100 + x / 4 + y; });
  const Lights lights = environment(GetParam(), image);
  EXPECT_LT(lights.resident_bytes(), image.texels.size() * 4 + 30'000);
  EXPECT_TRUE(samples_match_pdf(lights, kMote));
}

TEST_P(EachMapping, AnEvenImageIsAUniformSky) {
  for (const uint32_t size : {1, 100}) {
    const Lights lights = environment(GetParam(), paint(size, size, [](int, int) { return 2; }));
    EXPECT_NEAR(irradiance(lights, kFloor), 2 * pi, 0.06);
  }
}

TEST_P(EachMapping, OneBrightTexelOfALargeImageIsFoundWithinBoundedMemory) {
  const TexelImage image = paint(2048, 2048, [](int x, int y) { return x == 700 && y == 512; });
  const Lights lights = environment(GetParam(), image);
  EXPECT_LT(lights.resident_bytes(), image.texels.size() * 4 + 1'100'000);
  Uniform uniform;
  double integral = 0;
  for (int i = 0; i < 200'000; ++i) {
    const LightSample sample = draw(lights, kMote, uniform).value();
    integral += sample.radiance.r / sample.pdf / 200'000;
    const Emission found = look(lights, kMote, sample.direction);
    ASSERT_TRUE(found.radiance == sample.radiance && found.pdf == sample.pdf);
  }
  const double whole =
      GetParam() == Mapping::kEqualArea ? 4 * pi : 2 * pi * pi * std::sin(pi * 512.5 / 2048);
  EXPECT_NEAR(integral * 2048 * 2048 / whole, 1, 0.03);
}

TEST_P(EachMapping, HasNoSeams) {
  const Lights lights =
      environment(GetParam(), paint(8, 8, [](int x, int y) { return (x * 5 + y * 3) % 7; }));
  Uniform uniform;
  for (int i = 0; i < 3000; ++i) {
    // The edges of both images lie in the planes x = 0 and y = 0.
    Vec3f near = to_float(any_direction(uniform));
    if (std::abs(near.z) < 0.05f) continue;  // A whole row of texels meets at a pole.
    Vec3f far = near;
    near[i % 2] = 1e-6f;
    far[i % 2] = -1e-6f;
    ASSERT_NEAR(look(lights, kMote, normalize(near)).radiance.r,
                look(lights, kMote, normalize(far)).radiance.r, 0.05);
  }
}

TEST(EnvironmentMap, LiesAsDocumented) {
  const auto place = [](Mapping mapping, Vec3f direction) {
    const auto seen = [&](auto value_at) {
      return look(environment(mapping, paint(64, 64, value_at)), kMote, direction).radiance.r;
    };
    return Vec2f{std::round(seen([](int x, int) { return x + 0.5; })),
                 std::round(seen([](int, int y) { return y + 0.5; }))};
  };
  EXPECT_EQ(place(Mapping::kLatitudeLongitude, {0, 0, -1}), (Vec2f{32, 32}));
  EXPECT_EQ(place(Mapping::kLatitudeLongitude, normalize(Vec3f{1, 1, 0})), (Vec2f{48, 16}));
  EXPECT_EQ(place(Mapping::kEqualArea, {0, 0, 1}), (Vec2f{32, 32}));
  const float sine = std::sqrt(1 - 0.75f * 0.75f);
  EXPECT_EQ(place(Mapping::kEqualArea, {sine, 0, 0.75f}), (Vec2f{48, 32}));
  EXPECT_EQ(place(Mapping::kEqualArea, {0, -sine, 0.75f}), (Vec2f{32, 16}));
}

}  // namespace
}  // namespace ferry::testing

#include "shading/camera/camera.h"

#include "support/chi_square.h"

namespace ferry::testing {
namespace {

constexpr Vec2f kMiddle{0.5f, 0.5f};

// Whether points in the square [-1, 1]^2 have a density in proportion to `weight`.
::testing::AssertionResult points_match(auto sample, auto weight) {
  constexpr int kBins = 20;
  constexpr int kFine = 50 * kBins;
  constexpr int kSamples = 400'000;
  const auto bin = [](double x, double y) {
    const auto along = [](double v) {
      return clamp(static_cast<int>((v + 1) / 2 * kBins), 0, kBins - 1);
    };
    return along(y) * kBins + along(x);
  };
  std::vector<double> expected(kBins * kBins);
  double total = 0;
  for (int i = 0; i < kFine * kFine; ++i) {
    const double x = (2 * (i % kFine) + 1.0) / kFine - 1;
    const double y = (2 * (i / kFine) + 1.0) / kFine - 1;
    expected[bin(x, y)] += weight(x, y);
    total += weight(x, y);
  }
  for (double& count : expected) count *= kSamples / total;
  std::vector<double> observed(expected.size());
  Uniform uniform;
  for (int i = 0; i < kSamples; ++i) {
    const Vec2f point = sample(uniform.pair());
    ++observed[bin(point.x, point.y)];
  }
  return counts_match(observed, expected);
}

TEST(Camera, OffsetsFollowThePixelFilter) {
  using enum PixelFilter::Shape;
  const std::pair<PixelFilter::Shape, double (*)(double)> profiles[] = {
      {kBox, [](double) { return 1.0; }},
      {kTriangle, [](double x) { return 1 - std::abs(x); }},
      {kGaussian, [](double x) { return std::exp(-4.5 * x * x) - std::exp(-4.5); }}};
  for (const auto& profile : profiles) {
    const Camera camera({.camera = {.orthographic_height = 1},
                         .filter = {profile.first, 2},
                         .width = 1,
                         .height = 1},
                        {});
    EXPECT_TRUE(points_match(
        [&](Vec2f u) {
          const Vec3f origin = camera.ray(0, 0, u, kMiddle).origin;
          return Vec2f{origin.x / 2, origin.y / 2};
        },
        [&](double x, double y) { return profile.second(x) * profile.second(y); }));
  }
}

TEST(Camera, RaysFillTheLensEvenlyAndMeetOnThePlaneOfFocus) {
  const Camera camera({.camera = {.lens_radius = 0.25, .focus_distance = 7}}, {});
  const auto in_focus = [&](Vec2f u_lens) {
    const Ray ray = camera.ray(100, 50, kMiddle, u_lens);
    return ray.origin + ray.direction * (-7 / ray.direction.z);
  };
  EXPECT_LT(length(in_focus({0.1f, 0.9f}) - in_focus(kMiddle)), 1e-5);
  EXPECT_TRUE(points_match(
      [&](Vec2f u) {
        const Vec3f origin = camera.ray(100, 50, kMiddle, u).origin;
        return Vec2f{origin.x * 4, origin.y * 4};
      },
      [](double x, double y) { return x * x + y * y < 1 ? 1.0 : 0.0; }));
}

TEST(Camera, TheFieldOfViewSpansItsAxis) {
  using enum CameraSettings::FovAxis;
  // Where the ray through the image's top left corner is, one unit in front.
  const auto corner = [](CameraSettings::FovAxis axis, uint32_t width, bool mirrored = false) {
    const Camera camera({.camera = {.mirrored = mirrored, .fov = 90, .fov_axis = axis},
                         .filter = {PixelFilter::Shape::kBox, 0.5},
                         .width = width,
                         .height = 100},
                        {});
    const Vec3f d = camera.ray(0, 0, {0, 0}, kMiddle).direction;
    return Vec2f{std::round(d.x / -d.z * 1e4f) / 1e4f, std::round(d.y / -d.z * 1e4f) / 1e4f};
  };
  EXPECT_EQ(corner(kVertical, 200), (Vec2f{-2, 1}));
  EXPECT_EQ(corner(kVertical, 200, true), (Vec2f{2, 1}));
  EXPECT_EQ(corner(kHorizontal, 200), (Vec2f{-1, 0.5f}));
  EXPECT_EQ(corner(kShorter, 200), (Vec2f{-2, 1}));
  EXPECT_EQ(corner(kShorter, 50), (Vec2f{-1, 2}));
}

TEST(Camera, KeepsItsPrecisionFarFromZero) {
  const Vec3d far_away{500'000, 0, -500'000};
  const Vec3d position = far_away + Vec3d{0.001, 0, 0};
  const Camera camera(
      {.camera = {position, position + Vec3d{0.003, 0, 0.004}}, .width = 1, .height = 1}, far_away);
  const Ray ray = camera.ray(0, 0, kMiddle, kMiddle);
  EXPECT_NEAR(ray.origin.x, 0.001, 1e-9);
  EXPECT_LT(length(ray.direction - Vec3f{0.6f, 0, 0.8f}), 1e-6);
}

TEST(Camera, KnowsItsPixelsFootprint) {
  const Camera perspective({.camera = {.fov = 90}, .height = 100}, {});
  EXPECT_EQ(perspective.pixel_width(), 0);
  EXPECT_FLOAT_EQ(perspective.pixel_spread(), 0.02f);
  const Camera orthographic({.camera = {.orthographic_height = 5}, .height = 100}, {});
  EXPECT_FLOAT_EQ(orthographic.pixel_width(), 0.05f);
  EXPECT_EQ(orthographic.pixel_spread(), 0);
}

}  // namespace
}  // namespace ferry::testing

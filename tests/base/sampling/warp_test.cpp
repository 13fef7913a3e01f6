#include "base/sampling/warp.h"

#include "support/chi_square.h"

namespace ferry::testing {
namespace {

using std::numbers::pi;

// Whether `to_square` spreads the points evenly over the unit square.
::testing::AssertionResult is_uniform(const std::function<Vec2f(Vec2f)>& to_square) {
  constexpr size_t kSide = 32;
  constexpr int kPerBin = 200;
  std::vector<double> observed(kSide * kSide);
  Uniform uniform;
  for (size_t i = 0; i < kPerBin * observed.size(); ++i) {
    const Vec2f p = to_square(uniform.pair());
    if (!(p.x >= 0 && p.x < 1.000001f && p.y >= 0 && p.y < 1.000001f)) {
      return ::testing::AssertionFailure() << "a point is outside the shape";
    }
    const auto bin = [&](float x) { return std::min(static_cast<size_t>(x * kSide), kSide - 1); };
    ++observed[bin(p.y) * kSide + bin(p.x)];
  }
  return counts_match(observed, std::vector<double>(observed.size(), kPerBin));
}

TEST(Warp, DiskIsUniform) {
  EXPECT_TRUE(is_uniform([](Vec2f u) {
    const Vec2f p = sample_disk(u);
    return Vec2f{p.x * p.x + p.y * p.y, std::atan2(p.y, p.x) / (2 * kPi) + 0.5f};
  }));
  EXPECT_EQ(sample_disk({0.5f, 0.5f}), Vec2f{});
}

TEST(Warp, TriangleIsUniform) {
  EXPECT_TRUE(is_uniform([](Vec2f u) {
    const Vec2f b = sample_triangle(u);
    return Vec2f{square(b.x + b.y), b.x / (b.x + b.y)};
  }));
}

TEST(Warp, CosineHemisphereHasItsDensity) {
  EXPECT_TRUE(directions_match([](Uniform& u) { return sample_cosine_hemisphere(u.pair()); },
                               [](Vec3f v) { return std::max(v.z / pi, 0.0); }));
}

TEST(Warp, ConeHasItsDensity) {
  for (const float height : {0.05f, 0.7f, 2.0f}) {
    EXPECT_TRUE(
        directions_match([&](Uniform& u) { return sample_cone(u.pair(), height); },
                         [&](Vec3f v) { return v.z >= 1 - height ? 1 / (2 * pi * height) : 0; }));
  }
}

TEST(Warp, ConeTooNarrowForItsCosineIsStillUniform) {
  constexpr float kAngle = 1e-5f;
  EXPECT_TRUE(is_uniform([](Vec2f u) {
    const Vec3f v = sample_cone(u, square(kAngle) / 2);
    return Vec2f{(v.x * v.x + v.y * v.y) / square(kAngle), std::atan2(v.y, v.x) / (2 * kPi) + 0.5f};
  }));
}

}  // namespace
}  // namespace ferry::testing

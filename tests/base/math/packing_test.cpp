#include "base/math/packing.h"

#include <gtest/gtest.h>

#include "base/sampling/random.h"

namespace ferry {
namespace {

TEST(ShortFloat, RoundsToNearestOverTheWholeRange) {
  Random random(1);
  for (int i = 0; i < 100'000; ++i) {
    const float value = std::exp2(random.uniform(-120, 120));
    const float rounded = ShortFloat(value).value();
    ASSERT_LE(std::abs(rounded - value), value / 512);
    ASSERT_EQ(ShortFloat(rounded).value(), rounded);
  }
  for (const float low : {0.0f, -0.0f, -3.0f, std::nanf("")}) EXPECT_EQ(ShortFloat(low).value(), 0);
  EXPECT_EQ(ShortFloat(kInfinity).value(), 0x1p127f);
}

template <int kBits>
void expect_colours_survive() {
  using Code = SharedExponent<kBits>;
  Random random(kBits);
  for (int i = 0; i < 100'000; ++i) {
    const float scale = std::exp2(static_cast<float>(random.below(160)) - 80);
    // The first channel is often a hair under a power of two, where rounding carries.
    const Rgb color =
        Rgb{1 - std::exp2(random.uniform(-24, 0)), random.uniform(), random.uniform()} * scale;
    const uint64_t bits = Code::encode(color);
    ASSERT_EQ(bits >> (3 * kBits + 8), 0);
    const Rgb decoded = Code::decode(bits);
    for (int c = 0; c < 3; ++c) {
      ASSERT_NEAR(decoded[c], color[c], 1.01 * max_component(color) / (1 << kBits));
    }
    ASSERT_EQ(Code::decode(Code::encode(decoded)), decoded);
  }
  EXPECT_EQ(Code::decode(Code::encode({-1, std::nanf(""), 0})), Rgb{});
  EXPECT_EQ(Code::decode(Code::encode({kInfinity, 0, 0})).r, 0x1p100f);
}

TEST(SharedExponent, RoundsToNearest) {
  expect_colours_survive<8>();
  expect_colours_survive<13>();
}

TEST(Octahedral, KeepsDirectionsAndNeverGivesZero) {
  using Code = Octahedral<16>;
  Random random(1);
  for (int i = 0; i < 100'000; ++i) {
    const Vec3f v =
        normalize(Vec3f{random.uniform(-1, 1), random.uniform(-1, 1), random.uniform(-1, 1)});
    ASSERT_LT(length(Code::decode(Code::encode(v)) - v), 7e-5);
  }
  for (int axis = 0; axis < 3; ++axis) {
    Vec3f v;
    v[axis] = 1;
    for (const Vec3f direction : {v, -v}) {
      EXPECT_NE(Code::encode(direction), 0);
      EXPECT_EQ(Code::decode(Code::encode(direction)), direction);
    }
  }
}

}  // namespace
}  // namespace ferry

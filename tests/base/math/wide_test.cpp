#include <gtest/gtest.h>

#include "base/math/lanes.h"
#include "base/math/packing.h"
#include "base/sampling/random.h"
#include "base/sampling/warp.h"

namespace ferry::testing {
namespace {

// Every NaN counts as the same.
uint64_t identity(double x) { return std::isnan(x) ? 1 : std::bit_cast<uint64_t>(x); }

// Whether `formula` gives each lane what it gives lone numbers, awkward ones included.
template <typename T>
::testing::AssertionResult same_in_every_lane(auto formula) {
  constexpr T kHuge = std::numeric_limits<T>::max();
  constexpr std::array<T, 10> kAwkward = {
      0,         -T(0), 1,         -1,         0.5,
      1 / kHuge, kHuge, kInfinity, -kInfinity, std::numeric_limits<T>::quiet_NaN()};
  Random random(1);
  const auto numbers = [&] {
    return gather([&](int) -> T {
      if (random.below(2) == 0) return kAwkward[random.below(kAwkward.size())];
      return T(random.uniform() - 0.5f) * T(9.7);
    });
  };
  for (int trial = 0; trial < 1000; ++trial) {
    const auto a = numbers();
    const auto b = numbers();
    const auto all = formula(a, b);
    for (int lane = 0; lane < kLaneCount; ++lane) {
      if (identity(all[lane]) != identity(formula(a[lane], b[lane])))
        return ::testing::AssertionFailure() << "at " << a[lane] << ", " << b[lane];
    }
  }
  return ::testing::AssertionSuccess();
}

template <typename T>
class Wide : public ::testing::Test {};
using LaneTypes = ::testing::Types<float, double>;
TYPED_TEST_SUITE(Wide, LaneTypes);

TYPED_TEST(Wide, GivesEachLaneTheBitsOfALoneNumber) {
  const auto same = [](auto formula) { return same_in_every_lane<TypeParam>(formula); };
  EXPECT_TRUE(same([](auto a, auto b) { return (a * b + a) / (a - b); }));
  EXPECT_TRUE(same([](auto a, auto b) { return min(a, b); }));
  EXPECT_TRUE(same([](auto a, auto b) { return max(a, b); }));
  EXPECT_TRUE(same([](auto a, auto b) { return sqrt(abs(a)) * floor(-b); }));
  EXPECT_TRUE(same([](auto a, auto b) { return a < b || !(a >= -b); }));
  EXPECT_TRUE(same([](auto a, auto b) { return a == b || (a <= 0 && b > 1); }));
  EXPECT_TRUE(same([](auto a, auto b) { return select(isnormal(a), a, b); }));
  EXPECT_TRUE(
      same([](auto a, auto b) { return elementary::sin_cos(a).sin + elementary::atan2(a, b); }));
}

TEST(WideFloats, PackAndWarpAsLoneOnesDo) {
  const auto same = [](auto formula) { return same_in_every_lane<float>(formula); };
  EXPECT_TRUE(same([](auto a, auto b) { return elementary::exp(a * b * 9); }));
  EXPECT_TRUE(same([](auto a, auto b) {
    return sample_disk(Vec2<decltype(a)>{saturate(a), saturate(b)}).x;
  }));
  EXPECT_TRUE(same([](auto a, auto b) { return ShortFloat::rounded(a * b); }));
  EXPECT_TRUE(same([](auto a, auto b) {
    const auto [red, green, blue, exponent] =
        SharedExponent<13>::fields(RgbOf<decltype(a)>{a, b, 1});
    return SharedExponent<13>::decode(red, green, blue, exponent).g;
  }));
  EXPECT_TRUE(same([](auto a, auto b) {
    return Octahedral<8>::decode(Octahedral<8>::encode(Vec3<decltype(a)>{a, 1, b})).x;
  }));
}

TEST(Mask, RangesOverItsTrueLanes) {
  std::vector<int> lanes;
  for (const int lane : Mask::first(7) && !Mask::of_bits(0b0010'1101)) lanes.push_back(lane);
  EXPECT_EQ(lanes, (std::vector{1, 4, 6}));
}

}  // namespace
}  // namespace ferry::testing

#include "base/math/elementary.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>

namespace ferry {
namespace {

using Exact = long double;

template <typename T>
class Elementary : public ::testing::Test {
 protected:
  // The worst error over [low, high], in epsilons of the larger of the answer and `floor`.
  static double worst(const std::function<T(T)>& ours, const std::function<Exact(Exact)>& exact,
                      T low, T high, Exact floor = 0) {
    std::mt19937_64 engine(1);
    std::uniform_real_distribution<T> argument(low, high);
    double most = 0;
    for (int i = 0; i < 50'000; ++i) {
      const T x = argument(engine);
      const Exact answer = exact(x);
      const Exact error = std::abs(ours(x) - answer) / std::max(std::abs(answer), floor);
      if (std::isnan(error)) return kInfinity;
      most = std::max(most, static_cast<double>(error / std::numeric_limits<T>::epsilon()));
    }
    return most;
  }
};

using Precisions = ::testing::Types<float, double>;
TYPED_TEST_SUITE(Elementary, Precisions);

TYPED_TEST(Elementary, CircularFunctionsMatchTheCLibrary) {
  using T = TypeParam;
  EXPECT_LT(this->worst(elementary::sin<T>, sinl, -7, 7, 1), 6);
  EXPECT_LT(this->worst(elementary::cos<T>, cosl, -7, 7, 1), 6);
  EXPECT_LT(this->worst(elementary::sin<T>, sinl, -1e-3, 1e-3), 3);
  EXPECT_LT(this->worst(elementary::tan<T>, tanl, -1.3, 1.3), 8);
}

TYPED_TEST(Elementary, RightAnglesAreExact) {
  for (int quarter = -8; quarter <= 8; ++quarter) {
    const auto angle = elementary::sin_cos_turns(static_cast<TypeParam>(quarter) / 4);
    EXPECT_EQ(angle.sin, std::round(std::sin(quarter * std::numbers::pi / 2)));
    EXPECT_EQ(angle.cos, std::round(std::cos(quarter * std::numbers::pi / 2)));
  }
}

TYPED_TEST(Elementary, InverseFunctionsMatchTheCLibrary) {
  using T = TypeParam;
  EXPECT_LT(this->worst(elementary::asin<T>, asinl, -1, 1), 4);
  EXPECT_LT(this->worst(elementary::acos<T>, acosl, -1, 1), 4);
  for (const T x : {T(-1), T(1)}) {
    EXPECT_LT(this->worst([&](T y) { return elementary::atan2(y, x); },
                          [&](Exact y) { return atan2l(y, x); }, -8, 8),
              4);
  }
  EXPECT_EQ(elementary::atan2(T(0), T(0)), 0);
  EXPECT_EQ(elementary::acos(T(1.5)), 0);
  EXPECT_EQ(elementary::acos(T(-1.5)), std::numbers::pi_v<T>);
}

TYPED_TEST(Elementary, PowersAndLogarithmsMatchTheCLibrary) {
  using T = TypeParam;
  EXPECT_LT(this->worst(elementary::exp2<T>, exp2l, -120, 120), 2);
  EXPECT_LT(this->worst(elementary::exp<T>, expl, -5, 5), 6);
  for (const T high : {T(1e-30), T(2), T(1e30)}) {
    EXPECT_LT(this->worst(elementary::log2<T>, log2l, high / 1000, high), 4);
    EXPECT_LT(this->worst(elementary::log<T>, logl, high / 1000, high), 4);
  }
  EXPECT_LT(this->worst([](T x) { return elementary::pow(x, T(2.5)); },
                        [](Exact x) { return powl(x, 2.5); }, 0.05, 20),
            8);
  EXPECT_EQ(elementary::exp2(T(10)), 1024);
  EXPECT_EQ(elementary::log2(T(0.125)), -3);
  EXPECT_EQ(elementary::pow(T(-1), T(2)), 0);
}

}  // namespace
}  // namespace ferry

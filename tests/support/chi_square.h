#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <optional>
#include <random>
#include <span>

#include "base/math/vector.h"

// Pearson's test that samples follow a distribution. It uses the C library and the standard
// generator, and none of Ferry's own maths, so a fault there cannot cancel itself out.
namespace ferry::testing {

// A right sampler fails one test in this many. Seeds are fixed, so a result never changes by
// itself.
inline constexpr double kSignificance = 1e-5;

// Independent numbers in [0, 1).
class Uniform {
 public:
  explicit Uniform(uint32_t seed = 1) : engine_(seed) {}
  float operator()() { return static_cast<float>(engine_() >> 8) * 0x1p-24f; }
  Vec2f pair() { return {(*this)(), (*this)()}; }

 private:
  std::mt19937 engine_;
};

// The chance that a chi-square variable is at least `statistic`.
double chi_square_tail(double statistic, int degrees_of_freedom);

// Whether counts fit their expectations. Bins that expect little are pooled.
::testing::AssertionResult counts_match(std::span<const double> observed,
                                        std::span<const double> expected);

struct DirectionTest {
  int samples = 200'000;
  int rings = 32;  // Of equal polar angle about +z, each cut into twice as many bins.
  uint32_t seed = 1;
};

// Whether `sample` draws unit vectors with density `pdf` over solid angle. It may return nothing,
// as often as `pdf` falls short of integrating to one.
::testing::AssertionResult directions_match(
    const std::function<std::optional<Vec3f>(Uniform&)>& sample,
    const std::function<double(Vec3f)>& pdf, const DirectionTest& test = {});

}  // namespace ferry::testing

#include "support/chi_square.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <vector>

namespace ferry::testing {
namespace {

using std::numbers::pi;
using ::testing::AssertionFailure;
using ::testing::AssertionResult;
using ::testing::AssertionSuccess;
using Density = std::function<double(Vec3f)>;

constexpr double kLeastExpected = 10;
constexpr double kIntegrationError = 1e-3;

// A square in polar angle and azimuth.
struct Patch {
  double theta;
  double phi;
  double size;

  Patch quarter(int i) const {
    return {theta + (i & 1) * size / 2, phi + (i >> 1) * size / 2, size / 2};
  }
};

// Simpson's rule. Its outer points lie just inside the patch, so that it notices any straight edge
// of the density that crosses the patch, and none that runs along its border.
double estimate(const Density& pdf, const Patch& patch) {
  constexpr std::pair<double, double> kNodes[] = {{0.001, 1}, {0.5, 4}, {0.999, 1}};
  double sum = 0;
  for (const auto& [u, u_weight] : kNodes) {
    const double z = std::cos(patch.theta + u * patch.size);
    const double radius = std::sin(patch.theta + u * patch.size);
    for (const auto& [v, v_weight] : kNodes) {
      const double phi = patch.phi + v * patch.size;
      const Vec3d direction = {radius * std::cos(phi), radius * std::sin(phi), z};
      sum += u_weight * v_weight * radius * pdf(to_float(direction));
    }
  }
  return sum * patch.size * patch.size / 36;
}

// Splits at least `forced` times, and then until splitting changes less than `tolerance`.
double integrate(const Density& pdf, const Patch& patch, double coarse, double tolerance,
                 int forced) {
  constexpr int kMostExtraSplits = 5;
  double parts[4];
  double sum = 0;
  for (int i = 0; i < 4; ++i) sum += parts[i] = estimate(pdf, patch.quarter(i));
  if (!std::isfinite(sum) || forced <= -kMostExtraSplits ||
      (forced <= 1 && std::abs(sum - coarse) <= tolerance)) {
    return sum;
  }
  sum = 0;
  for (int i = 0; i < 4; ++i) {
    sum += integrate(pdf, patch.quarter(i), parts[i], tolerance / 2, forced - 1);
  }
  return sum;
}

int bin_of(Vec3d v, int rings) {
  const double theta = std::atan2(std::hypot(v.x, v.y), v.z);
  const double phi = std::atan2(v.y, v.x) + (std::signbit(v.y) ? 2 * pi : 0);
  const int ring = std::min(static_cast<int>(theta / pi * rings), rings - 1);
  return ring * 2 * rings + std::min(static_cast<int>(phi / pi * rings), 2 * rings - 1);
}

}  // namespace

double chi_square_tail(double statistic, int degrees_of_freedom) {
  if (statistic <= 0) return 1;
  // The incomplete gamma function, by Q(a + 1, x) = Q(a, x) + x^a e^-x / a!.
  const double x = statistic / 2;
  const int odd = degrees_of_freedom % 2;
  double tail = odd != 0 ? std::erfc(std::sqrt(x)) : 0;
  for (int twice_a = odd; twice_a < degrees_of_freedom; twice_a += 2) {
    const double a = twice_a / 2.0;
    tail += std::exp(a * std::log(x) - x - std::lgamma(a + 1));
  }
  return tail;
}

AssertionResult counts_match(std::span<const double> observed, std::span<const double> expected) {
  if (observed.size() != expected.size()) return AssertionFailure() << "the bins differ in number";
  double statistic = 0;
  int bins = 0;
  double pool_observed = 0;
  double pool_expected = 0;
  for (size_t i = 0; i < observed.size(); ++i) {
    if (!std::isfinite(expected[i]) || expected[i] < 0) {
      return AssertionFailure() << "bin " << i << " expects " << expected[i];
    }
    if (expected[i] < kLeastExpected) {
      pool_observed += observed[i];
      pool_expected += expected[i];
    } else {
      statistic += std::pow(observed[i] - expected[i], 2) / expected[i];
      ++bins;
    }
  }
  if (bins == 0) return AssertionFailure() << "no bin expects enough samples to test";
  if (pool_observed + pool_expected > 0) {
    statistic +=
        std::pow(pool_observed - pool_expected, 2) / std::max(pool_expected, kLeastExpected);
    ++bins;
  }
  const double tail = chi_square_tail(statistic, std::max(bins - 1, 1));
  return (tail >= kSignificance ? AssertionSuccess() : AssertionFailure())
         << "chi-square is " << statistic << " over " << bins << " bins, p = " << tail;
}

AssertionResult directions_match(const std::function<std::optional<Vec3f>(Uniform&)>& sample,
                                 const Density& pdf, const DirectionTest& test) {
  const int columns = 2 * test.rings;
  const int bins = test.rings * columns;
  std::vector<double> observed(bins + 1);  // The last counts the draws that gave nothing.
  Uniform uniform(test.seed);
  for (int i = 0; i < test.samples; ++i) {
    const std::optional<Vec3f> v = sample(uniform);
    if (v && !(std::abs(std::hypot(v->x, v->y, v->z) - 1) < 1e-3)) {
      return AssertionFailure() << v->x << " " << v->y << " " << v->z << " is not a unit vector";
    }
    ++observed[v ? bin_of(to_double(*v), test.rings) : bins];
  }

  std::vector<double> expected(bins);
  const double size = pi / test.rings;
  double total = 0;
  for (int bin = 0; bin < bins; ++bin) {
    const int ring = bin / columns;
    const Patch patch = {ring * size, (bin % columns) * size, size};
    // The work goes where the samples fell, and the error is kept well under their noise.
    const double tolerance = 0.02 * std::sqrt(observed[bin] + 1) / test.samples;
    const int forced = observed[bin] > 1000 ? 4 : observed[bin] > 0 ? 2 : 1;
    expected[bin] = test.samples * integrate(pdf, patch, estimate(pdf, patch), tolerance, forced);
    total += expected[bin];
  }
  // A small error in the total would be lost among so many bins, so it has a test of its own.
  const double drawn = test.samples - observed[bins];
  const double deviation = std::sqrt(drawn * observed[bins] / test.samples);
  if (!(std::abs(total - drawn) <= 5 * deviation + kIntegrationError * test.samples)) {
    return AssertionFailure() << "the pdf integrates to " << total / test.samples << ", but "
                              << drawn / test.samples << " of the draws gave a direction";
  }
  observed.pop_back();
  return counts_match(observed, expected);
}

}  // namespace ferry::testing

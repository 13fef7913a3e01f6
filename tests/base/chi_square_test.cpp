#include "support/chi_square.h"

#include <numbers>

namespace ferry::testing {
namespace {

using std::numbers::pi;

std::optional<Vec3f> sample_sphere(Uniform& uniform) {
  const double z = 1 - 2.0 * uniform();
  const double phi = 2 * pi * uniform();
  const double radius = std::sqrt(1 - z * z);
  return to_float({radius * std::cos(phi), radius * std::sin(phi), z});
}

TEST(ChiSquare, TailAgreesWithPublishedTables) {
  EXPECT_NEAR(chi_square_tail(3.841, 1), 0.05, 1e-4);
  EXPECT_NEAR(chi_square_tail(23.209, 10), 0.01, 1e-5);
  EXPECT_NEAR(chi_square_tail(52.620, 25), 0.001, 1e-6);
  EXPECT_NEAR(chi_square_tail(1074.679, 1000), 0.05, 1e-4);
}

TEST(ChiSquare, AcceptsTheRightDensityAndRejectsWrongOnes) {
  EXPECT_TRUE(directions_match(sample_sphere, [](Vec3f) { return 1 / (4 * pi); }));
  EXPECT_FALSE(directions_match(sample_sphere, [](Vec3f v) { return (1 + 0.1 * v.x) / (4 * pi); }));
  EXPECT_FALSE(directions_match(sample_sphere, [](Vec3f) { return 0.99 / (4 * pi); }));
  EXPECT_FALSE(directions_match(sample_sphere, [](Vec3f) { return 1.06 / (4 * pi); }));
  EXPECT_FALSE(directions_match(sample_sphere, [](Vec3f) { return std::nan(""); }));
}

TEST(ChiSquare, CountsTheDrawsThatGiveNothing) {
  const auto half = [](Uniform& uniform) {
    return uniform() < 0.5f ? sample_sphere(uniform) : std::nullopt;
  };
  EXPECT_TRUE(directions_match(half, [](Vec3f) { return 0.5 / (4 * pi); }));
  EXPECT_FALSE(directions_match(half, [](Vec3f) { return 0.51 / (4 * pi); }));
}

TEST(ChiSquare, RejectsSamplesWhereNoneShouldFall) {
  const std::vector<double> expected = {5000, 5000, 0};
  EXPECT_TRUE(counts_match(std::vector<double>{5040, 4960, 0}, expected));
  EXPECT_FALSE(counts_match(std::vector<double>{4990, 4990, 20}, expected));
}

}  // namespace
}  // namespace ferry::testing

#include "render/film/film.h"

#include <gtest/gtest.h>

namespace ferry {
namespace {

float mean_of_copies(float value, uint32_t samples) {
  const FilmLayout layout({});
  std::array<Sum, 4> pixel{};
  for (uint32_t i = 0; i < samples; ++i) layout.add_light({Rgb::gray(value)}, pixel.data());
  std::array<float, 4> values{};
  layout.develop(pixel.data(), samples, values);
  return values[0];
}

TEST(Film, KeepsRadianceFromAMillionthToABillionOverAllSamples) {
  for (float value = 1e-6f; value < 2e9f; value *= 3.1f) {
    EXPECT_NEAR(mean_of_copies(value, 65536) / value, 1, 5e-7) << value;
  }
}

TEST(Film, DoesNotLoseAFaintSampleBesideABrightOne) {
  EXPECT_EQ(to_sum(1e9f) + to_sum(1e-6f) - to_sum(1e9f), to_sum(1e-6f));
  EXPECT_GT(to_sum(1e-6f), 1'000'000);
  EXPECT_EQ(to_sum(-0.3f), -to_sum(0.3f));
}

TEST(Film, StaysFiniteWhateverASampleIs) {
  EXPECT_EQ(mean_of_copies(std::nanf(""), 4), 0);
  EXPECT_EQ(mean_of_copies(kInfinity, 65536), 0x1p50f);
}

}  // namespace
}  // namespace ferry

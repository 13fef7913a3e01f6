#include "base/sampling/sampler.h"

#include "base/math/lanes.h"
#include "base/sampling/random.h"
#include "support/chi_square.h"

namespace ferry::testing {
namespace {

using Point = std::array<float, 4>;

Point draw(uint32_t pixel, uint32_t sample, uint32_t group) {
  return Sampler(7, pixel % 1000, pixel / 1000, sample).draw(group);
}

size_t stratum(float x, int bits) { return static_cast<size_t>(std::ldexp(x, bits)); }

// Whether the pairs for 0, 1, 2... fill the unit square as independent uniform numbers would.
::testing::AssertionResult independent(const std::function<Vec2f(uint32_t)>& pair) {
  constexpr int kBits = 4;
  constexpr int kPerBin = 200;
  std::vector<double> observed(1 << 2 * kBits);
  for (uint32_t i = 0; i < kPerBin * observed.size(); ++i) {
    const Vec2f p = pair(i);
    ++observed.at(stratum(p.x, kBits) << kBits | stratum(p.y, kBits));
  }
  return counts_match(observed, std::vector<double>(observed.size(), kPerBin));
}

// Whether the first 2^bits points put equally many in each box, with `splits[d]` halvings along d.
bool balanced(const std::vector<Point>& points, int bits, std::array<int, 4> splits) {
  const int box_bits = splits[0] + splits[1] + splits[2] + splits[3];
  std::vector<int> counts(1 << box_bits);
  for (int i = 0; i < 1 << bits; ++i) {
    size_t box = 0;
    for (int d = 0; d < 4; ++d) box = box << splits[d] | stratum(points[i][d], splits[d]);
    if (++counts.at(box) > 1 << (bits - box_bits)) return false;
  }
  return true;
}

TEST(Sampler, EveryPowerOfTwoPrefixIsStratified) {
  for (uint32_t pixel = 0; pixel < 3; ++pixel) {
    std::vector<Point> points(kMaxSamples);
    for (uint32_t i = 0; i < kMaxSamples; ++i) points[i] = draw(pixel, i, 5 * pixel);
    for (int bits = 0; 1U << bits <= kMaxSamples; ++bits) {
      SCOPED_TRACE(bits);
      for (int x = 0; x <= bits; ++x) ASSERT_TRUE(balanced(points, bits, {x, bits - x, 0, 0}));
      ASSERT_TRUE(balanced(points, bits, {0, 0, bits, 0}));
      ASSERT_TRUE(balanced(points, bits, {0, 0, 0, bits}));
      // All four together are a (3, 4)-sequence: boxes that should hold eight points do.
      const int n = std::max(bits - 3, 0);
      ASSERT_TRUE(balanced(points, bits, {n / 4, (n + 1) / 4, (n + 2) / 4, (n + 3) / 4}));
    }
  }
}

TEST(WideSampler, EachLaneIsASampler) {
  Random random(1);
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    const auto below = [&](uint32_t end) {
      return gather([&](int) { return static_cast<uint32_t>(random.below(end)); });
    };
    const std::array words = {below(1 << 16), below(1 << 16), below(kMaxSamples), below(100)};
    const auto& [x, y, sample, group] = words;
    const std::array<Floats, 4> u = WideSampler(seed, x, y, sample).draw(group);
    for (int i = 0; i < kLaneCount; ++i) {
      ASSERT_EQ(Sampler(seed, x[i], y[i], sample[i]).draw(group[i]),
                (Point{u[0][i], u[1][i], u[2][i], u[3][i]}));
      ASSERT_EQ(Sampler(seed, x[i], y[i], sample[i]).draw_last(group[i]), u[3][i]);
    }
  }
}

TEST(Sampler, EachSampleIsUniformOverPixels) {
  for (const uint32_t sample : {0U, 1U, 77U, kMaxSamples - 1}) {
    for (int a = 0; a < 4; ++a) {
      for (int b = 0; b < a; ++b) {
        EXPECT_TRUE(independent([&](uint32_t pixel) {
          const Point p = draw(pixel, sample, 3);
          return Vec2f{p[a], p[b]};
        }));
      }
    }
  }
}

TEST(Sampler, GroupsPixelsAndSeedsAreIndependent) {
  for (int d = 0; d < 4; ++d) {
    EXPECT_TRUE(independent([&](uint32_t i) { return Vec2f{draw(i, 2, 0)[d], draw(i, 2, 1)[d]}; }));
    for (const uint32_t neighbour : {1, 1000}) {
      EXPECT_TRUE(independent([&](uint32_t i) {
        return Vec2f{draw(i, 2, 1)[d], draw(i + neighbour, 2, 1)[d]};
      }));
    }
    EXPECT_TRUE(independent([&](uint32_t seed) {
      return Vec2f{Sampler(seed, 3, 4, 5).draw(6)[d], Sampler(seed + 1, 3, 4, 5).draw(6)[d]};
    }));
  }
}

// The root mean square, over pixels, of the error in estimating zero.
double error_of(uint32_t samples, const std::function<double(uint32_t, uint32_t)>& estimate) {
  constexpr uint32_t kPixels = 512;
  double squares = 0;
  for (uint32_t pixel = 0; pixel < kPixels; ++pixel) {
    double sum = 0;
    for (uint32_t sample = 0; sample < samples; ++sample) sum += estimate(pixel, sample);
    squares += std::pow(sum / samples, 2);
  }
  return std::sqrt(squares / kPixels);
}

TEST(Sampler, ConvergesAsOwenScramblingShould) {
  const auto smooth = [](uint32_t pixel, uint32_t sample) {
    const Point p = draw(pixel, sample, 1);
    return std::exp(double{p[0]} + p[1]) - std::pow(std::numbers::e - 1, 2);
  };
  // Sixty-four times the samples: random numbers gain 8, digit shifts 64, and Owen's scrambling 512
  // less a logarithm.
  EXPECT_GT(error_of(64, smooth) / error_of(4096, smooth), 300);
}

// Were two groups to visit their strata in related orders, a pixel's error would not fall to zero.
// Shuffling n strata independently leaves n / (n - 1) of the variance of random numbers.
TEST(Sampler, GroupsTogetherConvergeAsFastAsRandomNumbers) {
  for (const int d : {0, 1, 2, 3}) {
    for (const int bits : {1, 2, 3}) {
      const auto product = [&](uint32_t pixel, uint32_t sample) {
        const auto wave = [&](uint32_t group) {
          return stratum(draw(pixel, sample, group)[d], bits) % 2 == 0 ? 1.0 : -1.0;
        };
        return wave(0) * wave(1);
      };
      const double strata = 1 << bits;
      for (const uint32_t samples : {16, 256, 2048}) {
        EXPECT_LT(error_of(samples, product), 1.2 * std::sqrt(strata / (strata - 1) / samples));
      }
    }
  }
}

TEST(Random, IsUniformAndUncorrelated) {
  Random random(1);
  EXPECT_TRUE(independent([&](uint32_t) { return Vec2f{random.uniform(), random.uniform()}; }));
  EXPECT_TRUE(independent([](uint32_t seed) {
    return Vec2f{Random(seed).uniform(), Random(seed + 1).uniform()};
  }));
  std::vector<double> faces(7);
  for (int i = 0; i < 70'000; ++i) ++faces.at(random.below(7));
  EXPECT_TRUE(counts_match(faces, std::vector<double>(7, 10'000)));
}

}  // namespace
}  // namespace ferry::testing

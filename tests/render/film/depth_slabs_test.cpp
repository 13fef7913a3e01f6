#include "render/film/depth_slabs.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bit>
#include <limits>

#include "base/sampling/random.h"
#include "render/film/contribution.h"
#include "render/image/deep_image.h"

namespace ferry {
namespace {

constexpr PixelRect kOnlyPixel{0, 0, 1, 1};

Bytes bytes_of_slabs(const DepthSlabs& slabs) {
  Bytes bytes;
  slabs.write(bytes);
  return bytes;
}

void read_slabs(const Bytes& bytes, DepthSlabs& slabs) {
  ByteReader reader(bytes);
  slabs.read(reader, kOnlyPixel);
}

// A few clumps, which may be thin or thick, and near or far.
std::vector<float> clumped_depths(Random& random) {
  std::vector<float> depths;
  for (uint32_t clumps = 1 + random.below(5); clumps > 0; --clumps) {
    const float start = std::ldexp(1 + random.uniform(), static_cast<int>(random.below(20)) - 10);
    const float spread = std::ldexp(start, 2 - static_cast<int>(random.below(14)));
    for (uint32_t count = 1 + random.below(150); count > 0; --count)
      depths.push_back(start + spread * random.uniform());
  }
  return depths;
}

TEST(DepthSlabs, JoiningEarlyChangesNothing) {
  Random random(1);
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<float> depths = clumped_depths(random);
    DepthSlabs direct;
    for (const float depth : depths) direct.add_hit({}, {.view_depth = depth});

    // Each write joins slabs, as a keeper's does.
    std::array<DepthSlabs, 3> groups;
    for (size_t left = depths.size(); left > 0; --left) {
      std::swap(depths[left - 1], depths[random.below(left)]);
      groups[random.below(groups.size())].add_hit({}, {.view_depth = depths[left - 1]});
      if (!random.chance(0.03f)) continue;
      const Bytes sent = bytes_of_slabs(std::exchange(groups[random.below(groups.size())], {}));
      read_slabs(sent, groups[random.below(groups.size())]);
    }
    DepthSlabs total;
    for (const DepthSlabs& group : groups) read_slabs(bytes_of_slabs(group), total);
    ASSERT_EQ(bytes_of_slabs(total), bytes_of_slabs(direct)) << trial;
  }
}

TEST(DepthSlabs, HaveTheTrueAlphaBehindEachSample) {
  Random random(2);
  for (int trial = 0; trial < 100; ++trial) {
    const std::vector<float> depths = clumped_depths(random);
    const auto samples = static_cast<uint32_t>(depths.size() + random.below(2) * 100);
    DepthSlabs slabs;
    for (const float depth : depths) slabs.add_hit({}, {.view_depth = depth});
    EXPECT_LE(bytes_of_slabs(slabs).size(), 1 + slabs.bytes_in_a_state(samples));
    Image image = with_deep_channels({}).blank(kOnlyPixel);
    slabs.develop_deep(kOnlyPixel, samples, image);

    double clear = 1;
    float back = 0;
    for (size_t rank = 0; rank < slabs.listed().size(); ++rank) {
      const auto value = [&](size_t i) { return image.channels.at(deep_channel(rank, i))[0]; };
      EXPECT_GT(value(1), back);
      EXPECT_GT(std::ranges::count(depths, value(1)), 0);
      clear *= 1 - value(0);
      back = value(2);
      const auto hits = std::ranges::count_if(depths, [&](float depth) { return depth <= back; });
      EXPECT_NEAR(1 - clear, static_cast<double>(hits) / samples, 1e-6);
    }
    EXPECT_EQ(back, std::ranges::max(depths));
  }
}

TEST(DepthSlabs, HoldOnlyFiniteDepths) {
  DepthSlabs slabs;
  for (const float depth : {-1.0f, -0.0f, std::numeric_limits<float>::quiet_NaN(), kInfinity})
    slabs.add_hit({}, {.view_depth = depth});
  const std::vector<DepthSlab> listed = slabs.listed();
  ASSERT_EQ(listed.size(), 2);
  EXPECT_EQ(std::pair(listed[0].back, listed[0].samples), std::pair(0U, 3U));
  EXPECT_EQ(std::bit_cast<float>(listed[1].front), std::numeric_limits<float>::max());

  EXPECT_THROW(read_slabs({1, 0, 0, 0, 0, 0, 0, 0x80, 0x7f, 0, 1}, slabs), BadInput);
  EXPECT_THROW(read_slabs({1, 0, 0, 0, 0, 0xff, 0xff, 0x7f, 0x7f, 1, 1}, slabs), BadInput);
}

}  // namespace
}  // namespace ferry

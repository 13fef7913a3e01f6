#include "coordinator/scenes/recent_indices.h"

#include <gtest/gtest.h>

#include "support/hostile_scene.h"

namespace ferry {
namespace {

TEST(RecentIndices, KeepsTheNewestAndAsManyOthersAsFit) {
  const testing::BakedScene older(testing::hostile_scene(Transform()), {4 * kKilobyte});
  const testing::BakedScene newer(testing::hostile_scene(Transform()), {16 * kKilobyte});
  const uint64_t both = older.index()->blob().size() + newer.index()->blob().size();
  for (const uint64_t most_bytes : {uint64_t{0}, both - 1, both}) {
    RecentIndices recent(most_bytes);
    recent.add(older.index());
    recent.add(newer.index());
    recent.add(newer.index());
    EXPECT_NE(recent.find(newer.index()->id()), nullptr);
    EXPECT_EQ(recent.find(older.index()->id()) != nullptr, most_bytes == both);
  }
}

}  // namespace
}  // namespace ferry

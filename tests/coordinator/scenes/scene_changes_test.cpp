#include "coordinator/scenes/scene_changes.h"

#include <gmock/gmock.h>

#include "coordinator/leader_parts.h"

namespace ferry::testing {
namespace {

TEST(SceneChanges, TheNextLeaderKnowsWhichOfTheLatestChangesWereMade) {
  LeaderParts leader;
  SceneChanges changes(leader.context, {});
  Election::Writes writes;
  for (uint64_t key = 1; key <= 600; ++key) changes.record(key, {"yard"}, writes);
  Election::Entries entries;
  for (const auto& [key, value] : writes) entries[key] = value.value_or("");

  const SceneChanges next(leader.context, entries);
  EXPECT_TRUE(next.has_made(600));
  EXPECT_FALSE(next.has_made(601));
  EXPECT_TRUE(next.is_late(599, {}));
  for (uint64_t version = 0; version < 600; ++version)
    EXPECT_EQ(next.remembers(version), next.has_made(version + 1)) << version;
  EXPECT_FALSE(next.remembers(601));
}

}  // namespace
}  // namespace ferry::testing

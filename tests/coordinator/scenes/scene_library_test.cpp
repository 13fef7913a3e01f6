#include "coordinator/scenes/scene_library.h"

#include <gmock/gmock.h>

#include "coordinator/leader_parts.h"

namespace ferry::testing {
namespace {

TEST(SceneLibrary, ARemovedSceneCannotBeFoundButStaysUntilItsLastJobHasGone) {
  LeaderParts leader;
  leader.library.find("yard").pin(7);
  leader.library.remove(leader.scene(), "");
  EXPECT_THROW(leader.library.find("yard"), NotFound);
  EXPECT_THROW(leader.library.find(LeaderParts::scene_id()), NotFound);
  leader.run_for(2min);
  ASSERT_EQ(leader.library.scenes().size(), 1);

  const uint64_t revision = leader.context.plan.revision();
  leader.scene().unpin(7);
  leader.run_for(1s);
  pb::Plan plan;
  leader.library.add_to_plan(0, revision, plan);
  EXPECT_TRUE(plan.has_catalog());
  EXPECT_TRUE(plan.catalog().scenes().empty());
}

TEST(SceneLibrary, ScenesWithNoNameGoSoonerWhenThereAreMany) {
  for (const auto& [nameless, left] : {std::pair{511, 512}, {512, 1}}) {
    LeaderParts leader;
    Election::Entries entries = LeaderParts::entries();
    pb::SceneRecord record;
    record.ParseFromString(entries.at(HeldScene::kPrefix + LeaderParts::scene_id()));
    record.set_used_at(leader.context.runtime.unix_seconds());
    for (int frame = 0; frame < nameless; ++frame) {
      const BlobId id = BlobId::of(bytes_of(std::to_string(frame)));
      *record.mutable_index() = blob_ref(id, 1000);
      entries[HeldScene::kPrefix + id.hex()] = record.SerializeAsString();
    }
    SceneLibrary library(leader.context, leader.membership, leader.directory, entries);
    leader.workers.run_for(9min);
    library.review();
    EXPECT_EQ(library.scenes().size(), nameless + 1);
    leader.workers.run_for(2min);
    library.review();
    EXPECT_EQ(library.scenes().size(), left);
  }
}

TEST(SceneLibrary, OnlyARequestThatWasSentBeforeAChangeToItsOwnSceneIsLate) {
  LeaderParts leader;
  const auto is_late = [&](const std::string& name, const std::string& id, uint64_t version) {
    pb::RemoveRequest request;
    request.set_name(name);
    request.set_version(version);
    return leader.library.is_late(request, id, Reply([](const pb::ApiResponse&) {}));
  };
  const uint64_t before = leader.context.farm.scenes_version();
  leader.library.remove(leader.scene(), "yard");
  EXPECT_TRUE(is_late("yard", LeaderParts::scene_id(), before));
  EXPECT_FALSE(is_late("yard", LeaderParts::scene_id(), leader.context.farm.scenes_version()));
  EXPECT_FALSE(is_late("another", "another id", before));
}

}  // namespace
}  // namespace ferry::testing

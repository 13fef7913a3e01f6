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

TEST(SceneLibrary, RemovesASceneWithAnyNumberOfNames) {
  LeaderParts leader;
  Election::Entries entries = LeaderParts::entries();
  for (int shot = 0; shot < 300; ++shot)
    entries[fmt::format("names/sh{}", shot)] = LeaderParts::name_record();
  SceneLibrary library(leader.context, leader.membership, leader.directory, entries);
  library.remove(library.find("sh299"), "");
  leader.workers.run_for(1s);
  EXPECT_TRUE(library.names_of(LeaderParts::scene_id()).empty());
}

TEST(SceneLibrary, ANewLeaderFinishesARemoval) {
  LeaderParts leader;
  Election::Entries entries = LeaderParts::entries();
  pb::SceneStanding standing;
  standing.set_removed(true);
  entries[HeldScene::kStandingPrefix + LeaderParts::scene_id()] = standing.SerializeAsString();
  SceneLibrary library(leader.context, leader.membership, leader.directory, entries);
  EXPECT_FALSE(library.has_name("yard"));
  EXPECT_THROW(library.find(LeaderParts::scene_id()), NotFound);
}

TEST(SceneLibrary, AnIdIsNeverTakenForAName) {
  LeaderParts leader;
  const std::string id = BlobId::of(bytes_of(std::string("gone"))).hex();
  Election::Entries entries = LeaderParts::entries();
  entries["names/" + id] = LeaderParts::name_record();
  SceneLibrary library(leader.context, leader.membership, leader.directory, entries);
  EXPECT_THROW(library.find_by_id(id), NotFound);
  EXPECT_THROW(check_scene_name(id), BadInput);
  EXPECT_THROW(check_scene_name("ann/" + id), BadInput);
}

Election::Entries with_older_versions(int count, uint32_t regions) {
  Election::Entries entries = LeaderParts::entries();
  pb::SceneRecord record;
  record.ParseFromString(entries.at(HeldScene::kPrefix + LeaderParts::scene_id()));
  record.set_regions(regions);
  encode_placement(ferry::Placement(regions, {0, 1}), record);
  for (int version = 1; version <= count; ++version) {
    const BlobId id = BlobId::of(bytes_of(std::to_string(version)));
    *record.mutable_index() = blob_ref(id, 1000);
    record.set_used_at(version);
    entries[HeldScene::kPrefix + id.hex()] = record.SerializeAsString();
  }
  return entries;
}

TEST(SceneLibrary, TheOldestJobsThatArePastTheirTimeGiveWayInACrowd) {
  LeaderParts leader;
  SceneLibrary library(leader.context, leader.membership, leader.directory,
                       with_older_versions(513, 3));
  for (auto& [id, scene] : library.scenes())
    scene.pin(static_cast<uint32_t>(scene.record().used_at()));
  const auto is_past_its_time = [](uint32_t job) { return job != 2; };
  EXPECT_THAT(library.jobs_in_the_way(is_past_its_time, false), ::testing::IsEmpty());
  leader.workers.run_for(11min);
  EXPECT_THAT(library.jobs_in_the_way(is_past_its_time, false), ::testing::ElementsAre(1, 3));
}

TEST(SceneLibrary, AFewLargeScenesAreACrowd) {
  LeaderParts leader;
  SceneLibrary library(leader.context, leader.membership, leader.directory,
                       with_older_versions(16, 100'000));
  leader.workers.run_for(11min);
  library.review();
  EXPECT_EQ(library.scenes().size(), 1);
}

TEST(SceneLibrary, ARepeatedTidyLeavesWhatLostItsNameSince) {
  LeaderParts leader;
  const Reply ignored([](const pb::ApiResponse&) {});
  pb::TidyRequest request;
  request.set_version(leader.context.farm.scenes_version());
  pb::SceneStanding shared = leader.scene().standing();
  shared.set_is_shared(true);
  Election::Writes writes;
  leader.scene().set_standing(shared, writes);
  leader.library.remove(leader.scene(), "yard", 0, true);
  EXPECT_TRUE(leader.library.tidy(request, ignored));
  EXPECT_FALSE(leader.scene().record().removed());
  request.set_version(leader.context.farm.scenes_version());
  EXPECT_TRUE(leader.library.tidy(request, ignored));
  EXPECT_TRUE(leader.scene().record().removed());
}

}  // namespace
}  // namespace ferry::testing

#include "worker/scene/scene_memory.h"

#include <gtest/gtest.h>

#include "support/hostile_scene.h"

namespace ferry {
namespace {

// Three scenes of about one size, and a count of what is read from them.
class Scenes final : public BlobSource {
 public:
  static const testing::BakedScene& baked(size_t scene) {
    const auto moved = [](double by) {
      return testing::BakedScene(testing::hostile_scene(Transform::translate({by, 0, 0})),
                                 {4 * kKilobyte});
    };
    static const testing::BakedScene scenes[] = {moved(0), moved(1), moved(2)};
    return scenes[scene];
  }

  Bytes read(const BlobId& id) const override {
    ++reads;
    return baked(reading).read(id);
  }
  void read_part(const BlobId&, uint64_t, std::span<uint8_t>) const override { FAIL(); }
  std::string name_of(const BlobId& id) const override { return id.hex(); }

  size_t reading = 0;
  mutable size_t reads = 0;
};

class SceneMemoryTest : public ::testing::Test {
 protected:
  static std::string id(size_t scene) { return Scenes::baked(scene).index()->id().hex(); }

  void give_room_for(double scenes) {
    const SceneIndex& index = *Scenes::baked(0).index();
    uint64_t bytes = bytes_when_empty(index);
    for (const auto& region : index.regions()) bytes += region.bytes;
    for (const auto& record : index.assets())
      bytes += record.asset.kind == AssetKind::kTexture ? 0 : record.asset.bytes;
    budget_.scene = static_cast<uint64_t>(scenes * static_cast<double>(bytes));
    budget_.pages = 0;
    memory_.emplace(blobs_, budget_);
  }

  void make_busy(std::initializer_list<size_t> scenes) {
    SceneMemory::Demand demand;
    for (const size_t scene : scenes) {
      demand.scenes.insert(id(scene));
      demand.bytes += bytes_when_empty(*Scenes::baked(scene).index());
      if (!memory_->find(id(scene))) memory_->add(memory_->load(Scenes::baked(scene).index()));
    }
    memory_->divide(demand);
    memory_->lend_to_pages();
  }

  // Returns how many blobs had to be read.
  size_t use_every_region(size_t scene) {
    blobs_.reading = scene;
    const std::shared_ptr<LoadedScene> loaded = memory_->find(id(scene));
    RegionCache::Reader reader(loaded->regions);
    for (uint32_t region = 0; region < loaded->index->regions().size(); ++region) {
      reader.get(region);
      reader.let_go();
      if (memory_->drop_least_useful()) memory_->lend_to_pages();
    }
    return std::exchange(blobs_.reads, 0);
  }

  size_t trace_alone(size_t scene) {
    make_busy({scene});
    return use_every_region(scene);
  }

  // Returns what the cache then holds.
  uint64_t flood_with_pages() {
    for (uint64_t bytes = 0; bytes < 4 * budget_.scene; bytes += kMaxPageBytes) {
      memory_->pages().insert(BlobId(), ++pages_, Bytes(kMaxPageBytes));
      if (memory_->drop_least_useful()) memory_->lend_to_pages();
    }
    return memory_->pages().resident_bytes();
  }

  Scenes blobs_;
  MemoryBudget budget_{kGigabyte, 1};
  std::optional<SceneMemory> memory_;
  uint32_t pages_ = 0;
};

TEST_F(SceneMemoryTest, IdleScenesStayWarmWhileThereIsRoom) {
  give_room_for(3.5);
  for (const size_t scene : {0, 1, 2}) EXPECT_GT(trace_alone(scene), 0);
  for (const size_t scene : {0, 1, 2}) EXPECT_EQ(trace_alone(scene), 0);
}

TEST_F(SceneMemoryTest, TheLeastRecentlyUsedSceneMakesWay) {
  give_room_for(2.4);
  for (const size_t scene : {0, 1, 0, 2}) trace_alone(scene);
  EXPECT_EQ(trace_alone(2), 0);
  EXPECT_EQ(trace_alone(0), 0);
  EXPECT_GT(trace_alone(1), 0);
}

TEST_F(SceneMemoryTest, ABusySceneTakesAllOfAnIdleOnesMemory) {
  give_room_for(1.05);
  trace_alone(0);
  trace_alone(1);
  use_every_region(1);
  EXPECT_EQ(memory_->find(id(0)), nullptr);
  EXPECT_EQ(use_every_region(1), 0);
}

TEST_F(SceneMemoryTest, BusyScenesShareOneBudgetAndAreNeverDropped) {
  give_room_for(1.2);
  make_busy({0, 1});
  use_every_region(0);
  use_every_region(1);
  EXPECT_FALSE(memory_->drop(id(0)));
  EXPECT_FALSE(memory_->drop_all());
  EXPECT_GT(use_every_region(0), 0);
}

TEST_F(SceneMemoryTest, PagesGetBackWhatAnIdleSceneHad) {
  give_room_for(3);
  trace_alone(1);
  const uint64_t alone = flood_with_pages();

  give_room_for(3);
  make_busy({0, 1});
  use_every_region(0);
  use_every_region(1);
  EXPECT_LT(flood_with_pages(), alone * 2 / 3);
  make_busy({1});
  EXPECT_EQ(flood_with_pages(), alone);
}

TEST_F(SceneMemoryTest, ReplicasMayTakeMostOfWhatTheServedRegionsLeave) {
  give_room_for(4);
  make_busy({0});
  LoadedScene& scene = *memory_->find(id(0));
  EXPECT_GT(memory_->room_for_replicas(scene).copied, budget_.scene / 4 * 3);
  scene.served_bytes = budget_.scene / 3 * 2;
  EXPECT_GT(memory_->room_for_replicas(scene).copied, budget_.scene / 5);
  EXPECT_LT(memory_->room_for_replicas(scene).copied, budget_.scene / 3);
  // The hottest regions are still worth a little of the room.
  scene.served_bytes = 2 * budget_.scene;
  EXPECT_GT(memory_->room_for_replicas(scene).copied, 0);
  EXPECT_LE(memory_->room_for_replicas(scene).copied, budget_.scene / 8);
}

TEST_F(SceneMemoryTest, ReplicasHaveWhatTheTexturesCannotUseOfThePagesShare) {
  budget_.scene = kMegabyte;
  budget_.pages = 100 * kMegabyte;
  memory_.emplace(blobs_, budget_);
  make_busy({0});
  const LoadedScene& scene = *memory_->find(id(0));
  const uint64_t room = memory_->room_for_replicas(scene).copied;
  EXPECT_GT(room, budget_.pages / 2);
  EXPECT_LT(room + scene.index->texture_bytes(), budget_.pages + budget_.scene);
  memory_->divide({{id(0), "a scene that is yet to be loaded"}});
  EXPECT_LT(memory_->room_for_replicas(scene).copied, budget_.scene);
}

TEST_F(SceneMemoryTest, BusyScenesShareTheRoomForReplicas) {
  give_room_for(4);
  make_busy({0, 1});
  LoadedScene& first = *memory_->find(id(0));
  LoadedScene& second = *memory_->find(id(1));
  const uint64_t all = first.replica_bytes = memory_->room_for_replicas(first).copied;
  EXPECT_EQ(second.replica_bytes = memory_->room_for_replicas(second).copied, all / 2);
  EXPECT_EQ(memory_->room_for_replicas(first).copied, all - all / 2);
}

TEST_F(SceneMemoryTest, AnIdleSceneKeepsItsReplicasUntilABusyOneNeedsTheRoom) {
  give_room_for(8);
  trace_alone(0);
  LoadedScene& idle = *memory_->find(id(0));
  idle.replica_bytes = budget_.scene / 2;
  trace_alone(1);
  ASSERT_NE(memory_->find(id(0)), nullptr);
  EXPECT_GE(memory_->room_for_replicas(idle).copied, idle.replica_bytes);

  LoadedScene& busy = *memory_->find(id(1));
  busy.replica_bytes = memory_->room_for_replicas(busy).copied;
  EXPECT_GT(busy.replica_bytes, budget_.scene / 4 * 3);
  EXPECT_LE(memory_->room_for_replicas(idle).copied, budget_.scene / 8);
}

TEST_F(SceneMemoryTest, CompanionsThatReplicasKeepAreChargedOnce) {
  give_room_for(3);
  trace_alone(0);
  const uint64_t with_regions = flood_with_pages();
  LoadedScene& scene = *memory_->find(id(0));
  std::vector<uint32_t> assets;
  for (uint32_t region = 0; region < scene.index->regions().size(); ++region)
    std::ranges::copy(scene.index->companions(region), std::back_inserter(assets));
  scene.regions.charge_for(assets);
  make_busy({0});
  EXPECT_EQ(flood_with_pages(), with_regions);

  give_room_for(3);
  make_busy({0});
  const uint64_t empty = flood_with_pages();
  memory_->find(id(0))->regions.charge_for(assets);
  make_busy({0});
  EXPECT_LT(flood_with_pages(), empty);
}

}  // namespace
}  // namespace ferry

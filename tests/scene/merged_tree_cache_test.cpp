#include "scene/merged/merged_tree_cache.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "scene/region_cache.h"
#include "support/hostile_scene.h"

namespace ferry::testing {
namespace {

SourceScene row_of_balls() {
  SourceScene scene;
  for (uint32_t id = 1; id <= 32; ++id)
    scene.meshes.push_back(transformed(lumpy_ball(id, 24), Transform::translate({3.0 * id, 0, 0})));
  return scene;
}

class MergedTreeCaches : public ::testing::Test, private RegionFinder {
 protected:
  MergedTreeCaches() {
    pool_->set_budget(kGigabyte);
    for (uint32_t region = 0; region < region_count_; ++region) reader_.get(region);
  }

  // Each of the regions [first, end), in each of some turns.
  void visit(uint32_t first, uint32_t end, uint32_t count, int turns = 10) {
    std::vector<RegionVisits> visits;
    for (uint32_t region = first; region < end; ++region) visits.push_back({region, count});
    for (int turn = 0; turn < turns; ++turn) cache_.merged_trees()->update(visits, *this);
  }
  uint32_t merged_among(uint32_t first, uint32_t end) {
    const std::shared_ptr<const MergedTree> tree = cache_.merged_trees()->tree();
    uint32_t merged = 0;
    for (uint32_t region = first; tree && region < end; ++region)
      merged += tree->has(region) ? 1 : 0;
    return merged;
  }

  const BakedScene scene_{row_of_balls(), {32 * kKilobyte}};
  const uint32_t region_count_ = scene_.index()->map().region_count();
  const uint64_t geometry_ = scene_.index()->geometry_bytes();
  uint64_t spare_ = 0;
  const std::shared_ptr<RegionPool> pool_ =
      std::make_shared<RegionPool>(0, [this](uint64_t spare) { spare_ = spare; });
  RegionCache cache_{*scene_.index(), scene_, pool_};
  RegionCache::Reader reader_{cache_};
  uint32_t absent_ = kNoSite;

 private:
  const ResidentRegion* find(uint32_t region) override {
    return region != absent_ && reader_.hold_if_resident(region) ? &reader_.get(region) : nullptr;
  }
};

TEST_F(MergedTreeCaches, MergeOnlyResidentRegionsWhoseVisitsHavePaid) {
  visit(0, region_count_, 1);
  EXPECT_EQ(cache_.merged_trees()->tree(), nullptr);
  EXPECT_EQ(spare_, kGigabyte - geometry_);

  absent_ = 2;
  visit(0, 5, 10'000);
  EXPECT_EQ(merged_among(0, 5), 4);
  EXPECT_EQ(merged_among(0, region_count_), 4);
  EXPECT_LT(spare_, kGigabyte - geometry_);
}

TEST_F(MergedTreeCaches, LeaveHalfOfTheSpareMemory) {
  pool_->set_budget(11 * geometry_ + 4 * kMegabyte);
  visit(0, region_count_, 1000, 100);
  EXPECT_EQ(merged_among(0, region_count_), region_count_);

  cache_.drop_merged_trees();
  pool_->set_budget(3 * geometry_ + 5 * kMegabyte);
  const uint64_t spare = spare_;
  visit(0, region_count_, 1000, 100);
  EXPECT_GT(merged_among(0, region_count_), 0);
  EXPECT_LT(merged_among(0, region_count_), region_count_);
  EXPECT_GE(spare_, spare / 2);
}

TEST_F(MergedTreeCaches, GiveTheirMemoryBackBeforeAnyRegionIsEvicted) {
  visit(0, region_count_, 10'000);
  const std::weak_ptr<const MergedTree> tree = cache_.merged_trees()->tree();
  ASSERT_FALSE(tree.expired());
  pool_->set_budget(geometry_);
  EXPECT_TRUE(tree.expired());
  EXPECT_EQ(reader_.evictions(), 0);
  visit(0, region_count_, 10'000);
  EXPECT_EQ(cache_.merged_trees()->tree(), nullptr);
}

TEST_F(MergedTreeCaches, LetANewViewDisplaceTheLastWhenMemoryIsShort) {
  pool_->set_budget(2 * geometry_ + 5 * kMegabyte);
  const uint32_t half = region_count_ / 2;
  visit(0, half, 100, 100);
  const uint32_t fitting = merged_among(0, half);
  ASSERT_GT(fitting, 4);
  ASSERT_LT(fitting, half);
  visit(half, region_count_, 1000, 1000);
  EXPECT_GT(merged_among(half, region_count_), fitting / 2);
}

TEST_F(MergedTreeCaches, KeepATreeInAFullArenaHoweverHotItsRegionsGet) {
  pool_->set_budget(2 * geometry_ + 5 * kMegabyte);
  visit(0, region_count_, 1000);
  for (int turn = 0; turn < 200; ++turn) {
    visit(0, region_count_, 10'000, 1);
    ASSERT_GT(merged_among(0, region_count_), 4) << "in turn " << turn;
  }
}

TEST(TreeArena, UsesFreedBlocksAgainBeforeItAsksForMore) {
  uint64_t taken = 0;
  TreeArena arena(kMegabyte, [&](uint64_t bytes) { return (taken = bytes) != 0; });
  const auto allocate = [&](uint64_t bytes) {
    return arena.allocate(bytes, TreeArena::Reserve::kUse);
  };
  std::array<std::optional<TreeArena::Block>, 4> blocks = {allocate(1024), allocate(1024),
                                                           allocate(1024), allocate(1024)};
  const uint64_t before = taken;
  for (const int freed : {0, 2, 1}) blocks[freed].reset();
  std::optional<TreeArena::Block> joined = allocate(3072);
  EXPECT_EQ(joined->take<MergedNode>().index(), 0);
  EXPECT_EQ(taken, before);
  EXPECT_FALSE(allocate(kMegabyte).has_value());
}

TEST(TreeArena, LetsItsLenderFreeBlocks) {
  std::vector<TreeArena::Block> blocks;
  TreeArena arena(kMegabyte, [&](uint64_t) {
    blocks.clear();
    return true;
  });
  blocks.push_back(arena.allocate(1024, TreeArena::Reserve::kUse).value());
  EXPECT_EQ(arena.allocate(2048, TreeArena::Reserve::kUse).value().take<MergedNode>().index(), 0);
}

}  // namespace
}  // namespace ferry::testing

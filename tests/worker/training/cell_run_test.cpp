#include "worker/training/cell_run.h"

#include <gtest/gtest.h>

#include "base/sampling/random.h"
#include "render/cache/settling.h"

namespace ferry {
namespace {

constexpr uint32_t kSums = CellLayout::kSlots;

// Several runs, whose cells overlap, and the sums of them all.
class CellRunTest : public ::testing::Test {
 protected:
  CellRunTest() {
    Random random(1);
    for (int run = 0; run < 5; ++run) {
      CellSums cells(kSums);
      for (int path = 0; path < 4000; ++path) {
        const CacheCell cell(0, {random.below(300), 0, random.below(12)}, CacheCell::Kind::kMatte,
                             {0, 1, 0}, 0);
        std::array<Sum, kSums> sums{1};
        for (size_t i = 1; i < kSums; ++i) sums[i] = Sum{random.below(4096)} << random.below(70);
        cells.add(cell, sums);
        all_.add(cell, sums);
      }
      cells.compact();
      runs_.push_back(run_of(cells));
    }
    all_.compact();
  }

  // Asks for every shard page by page, as a fold does. Returns the cells and the number of pages.
  std::pair<CellSums, int> gather(auto add_up, uint32_t shards, uint64_t most_bytes) const {
    CellSums gathered(kSums);
    int pages = 0;
    for (uint64_t first = 0; first <= kLastPlace; ++pages) {
      std::vector<CellRun> answers;
      for (uint32_t shard = 0; shard < shards; ++shard)
        answers.push_back(
            add_up(runs_, kSums, {shard, shards, static_cast<uint32_t>(first)}, most_bytes));
      first = uint64_t{1} + unpack_runs(answers, kSums, {}, [&](const CellSums& some) {
                gathered.add(some);
                return true;
              });
    }
    gathered.compact();
    return {std::move(gathered), pages};
  }

  std::vector<CellRun> runs_;
  CellSums all_{kSums};
};

TEST_F(CellRunTest, GivesTheSameSumsInAnyShardsAndPages) {
  for (const uint32_t shards : {1, 3, 24}) {
    for (const uint64_t most_bytes : {0, 5000, 1 << 30}) {
      const auto [cells, pages] = gather(merge_runs, shards, most_bytes);
      EXPECT_EQ(run_of(cells).bytes, run_of(all_).bytes);
      EXPECT_EQ(pages > 1, most_bytes < 1 << 30);
    }
  }
}

TEST_F(CellRunTest, SettlesTheSameCellsInAnyShardsAndPages) {
  const CellSums expected = settle_cells(all_);
  ASSERT_GT(expected.size(), 100);
  for (const uint32_t shards : {1, 7}) {
    for (const uint64_t most_bytes : {0, 1 << 30})
      EXPECT_EQ(run_of(gather(settle_runs, shards, most_bytes).first).bytes,
                run_of(expected).bytes);
  }
}

TEST_F(CellRunTest, RefusesARunThatIsCutShortOrHasOtherSums) {
  EXPECT_THROW(settle_runs(runs_, kSums - 1, {}, 1 << 30), BadInput);
  EXPECT_THROW(settle_runs(runs_, kSums + 3, {}, 1 << 30), BadInput);
  runs_[2].bytes.pop_back();
  EXPECT_THROW(merge_runs(runs_, kSums, {}, 1 << 30), BadInput);
}

}  // namespace
}  // namespace ferry

#include <gtest/gtest.h>

#include "worker/worker_parts.h"

namespace ferry::testing {
namespace {

Shot with_light_groups() {
  Shot shot = row_of_tiles(4, 2);
  shot.aovs.light_groups = true;
  for (int group = 0; group < 15; ++group)
    shot.lights.push_back({.source = PointLight{}, .group = fmt::format("lamp{}", group)});
  return shot;
}

Shot with_64_path_layers() {
  Shot shot = with_light_groups();
  shot.aovs.paths = {"diffuse_direct_*", "diffuse_indirect_*", "specular_direct_*",
                     "specular_indirect_*"};
  return shot;
}

TEST(LargeTiles, AreCountedInTheirJobsMemory) {
  const uint64_t room = MemoryBudget(MemoryBudget::kLeastCap, 1).frames;
  EXPECT_LT(MemoryBudget::frame_bytes(with_light_groups(), 0, 0, 0), room);
  Shot shot = with_64_path_layers();
  EXPECT_GT(MemoryBudget::frame_bytes(shot, 0, 0, 0), room);
  shot.width = shot.height = 8;
  EXPECT_LT(MemoryBudget::frame_bytes(shot, 0, 0, 0), room);
}

TEST(LargeTiles, AreTracedOneAtATimeInSmallPiecesByASmallKeeper) {
  World world;
  WorkerParts keeper(world, 0, 128 * kMegabyte);
  keeper.trace(with_64_path_layers(), {0, 1});
  for (int unit = 0; unit < 4; ++unit) {
    std::vector<Piece> pieces;
    while (const auto piece = keeper.scheduler.take(WorkerParts::kJob)) pieces.push_back(*piece);
    for (const Piece& piece : pieces) {
      EXPECT_EQ(piece.tile, pieces.front().tile);
      const TileSums sums = keeper.blank_sums(piece);
      EXPECT_LE(sums.sums().size_bytes(), MemoryBudget::kMostPieceBytes);
      keeper.scheduler.add(piece, sums);
    }
    world.run_for(2s);
  }
  for (const uint32_t tile : {0, 1}) EXPECT_EQ(keeper.keeper.progress(WorkerParts::kJob, tile), 2);
}

TEST(LargeTiles, TakeRoomInATracerOnlyForThePixelsThatHaveLight) {
  ResultMerger merger(with_64_path_layers());
  Bytes records;
  for (uint16_t y = 0; y < kTileSide; ++y) {
    for (uint16_t x = 0; x < kTileSide; ++x) merger.add_light({x, y}, {.color = {1, 2, 3}});
    merger.take(records);
  }
  EXPECT_LT(merger.memory(), MemoryBudget::kMostPieceBytes);
}

}  // namespace
}  // namespace ferry::testing

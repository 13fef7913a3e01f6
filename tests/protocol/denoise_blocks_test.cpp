#include "protocol/denoise_blocks.h"

#include <gmock/gmock.h>

#include "render/film/film.h"

namespace ferry::testing {
namespace {

void expect_shares_to_add_up(const PixelRect& crop, uint32_t side) {
  const Shot shot{.width = 400, .height = 400, .crop = crop};
  const DenoiseBlocks blocks(shot, {}, side);
  Image total{.window = crop};
  std::vector<float> sums(crop.area());
  std::vector<std::vector<uint32_t>> givers(film_tiles(crop).count());
  for (uint32_t block = 0; block < blocks.count(); ++block) {
    for (const uint32_t tile : blocks.tiles_of(block)) {
      givers[tile].push_back(block);
      Image piece = blocks.blank_piece(block, tile);
      ASSERT_GT(piece.window.area(), 0);
      std::vector<float>& shares = piece.channels.at("denoised.G");
      std::ranges::fill(shares, 1.0f);
      blocks.fade(block, piece);
      for (uint32_t y = piece.window.y0; y < piece.window.y1; ++y) {
        for (uint32_t x = piece.window.x0; x < piece.window.x1; ++x)
          sums[total.place_of(x, y)] += shares[piece.place_of(x, y)];
      }
    }
  }
  EXPECT_THAT(sums, ::testing::Each(1.0f));
  for (uint32_t tile = 0; tile < givers.size(); ++tile)
    EXPECT_EQ(blocks.blocks_of(tile), givers[tile]) << tile;
}

TEST(DenoiseBlocks, ThePiecesOfEveryPixelAddUpToOneWholePixel) {
  for (const uint32_t side : {1, 2, 7}) {
    for (const PixelRect crop : {PixelRect{0, 0, 1, 1}, PixelRect{0, 0, 225, 65},
                                 PixelRect{9, 5, 249, 246}, PixelRect{3, 40, 67, 400}})
      expect_shares_to_add_up(crop, side);
  }
}

}  // namespace
}  // namespace ferry::testing

#include "protocol/denoise_blocks.h"

#include "base/error.h"
#include "render/film/film.h"

namespace ferry {
namespace {

constexpr uint64_t kMostBlockBytes = 4 * kMegabyte;
constexpr uint32_t kOverlap = 80;

uint32_t checked_side(const Shot& shot, uint32_t side) {
  const uint32_t most = DenoiseBlocks::most_side(shot);
  if (side == 0 || side > most) throw BadInput("a block of this job is 1 to {} tiles wide", most);
  return side;
}

}  // namespace

uint32_t DenoiseBlocks::most_side(const Shot& shot) {
  const uint64_t tile_bytes =
      (image_header(shot, {}).channels.size() + 3) * sizeof(float) * kTileSide * kTileSide;
  uint32_t side = kMostSide;
  while (side > 1 && tile_bytes * side * side > kMostBlockBytes) --side;
  return side;
}

DenoiseBlocks::DenoiseBlocks(const Shot& shot, uint32_t side)
    : window_(shot.window()), blocks_(window_, checked_side(shot, side) * kTileSide) {}

PixelRect DenoiseBlocks::rect(uint32_t block) const {
  if (block >= count()) throw BadInput("the job has no block {}", block);
  return blocks_.rect(block);
}

PixelRect DenoiseBlocks::surroundings(uint32_t block) const {
  const PixelRect own = rect(block);
  return {own.x0 - min(kOverlap, own.x0 - window_.x0), own.y0 - min(kOverlap, own.y0 - window_.y0),
          min(own.x1 + kOverlap, window_.x1), min(own.y1 + kOverlap, window_.y1)};
}

std::vector<uint32_t> DenoiseBlocks::tiles_in(const PixelRect& rect) const {
  const uint32_t columns = film_tiles(window_).columns();
  std::vector<uint32_t> tiles;
  for (uint32_t row = (rect.y0 - window_.y0) / kTileSide; window_.y0 + row * kTileSide < rect.y1;
       ++row) {
    for (uint32_t column = (rect.x0 - window_.x0) / kTileSide;
         window_.x0 + column * kTileSide < rect.x1; ++column)
      tiles.push_back(row * columns + column);
  }
  return tiles;
}

}  // namespace ferry

#include "protocol/denoise_blocks.h"

#include "base/error.h"
#include "render/film/film.h"

namespace ferry {
namespace {

constexpr uint64_t kMostBlockBytes = 16 * kMegabyte;
// Two blocks are mixed within this many pixels of their border.
constexpr uint32_t kFade = kTileSide / 2;

// In tiles. With one, a few pixels differ from those of a whole image by several levels of 255.
uint32_t overlap_of(const DenoisePlan& plan) { return plan.is_draft ? 1 : 2; }

uint32_t checked_side(const Shot& shot, const DenoisePlan& plan, uint32_t side) {
  const uint32_t most = DenoiseBlocks::most_side(shot, plan);
  if (side == 0 || side > most) throw BadInput("a block of this job is 1 to {} tiles wide", most);
  return side;
}

// The squares of a grid over `window` that have some of the pixels of `rect`.
std::vector<uint32_t> squares_in(const TileGrid& grid, const PixelRect& rect) {
  const auto square_at = [&](uint32_t x, uint32_t y) {
    return grid.tile_of({static_cast<uint16_t>(x), static_cast<uint16_t>(y)});
  };
  const uint32_t first = square_at(rect.x0, rect.y0);
  const uint32_t width = square_at(rect.x1 - 1, rect.y0) - first + 1;
  std::vector<uint32_t> squares;
  for (uint32_t row = first; row <= square_at(rect.x0, rect.y1 - 1); row += grid.columns()) {
    for (uint32_t column = 0; column < width; ++column) squares.push_back(row + column);
  }
  return squares;
}

PixelRect grown_within(const PixelRect& window, const PixelRect& rect, uint32_t margin) {
  return {rect.x0 - min(margin, rect.x0 - window.x0), rect.y0 - min(margin, rect.y0 - window.y0),
          min(rect.x1 + margin, window.x1), min(rect.y1 + margin, window.y1)};
}

// The share of whatever begins at `border`.
float share_after(uint32_t border, uint32_t place) {
  const float distance = static_cast<float>(place) + 0.5f - static_cast<float>(border);
  return clamp(0.5f + distance / (2 * kFade), 0.0f, 1.0f);
}

}  // namespace

uint32_t DenoiseBlocks::most_side(const Shot& shot, const DenoisePlan& plan) {
  const uint64_t tile_bytes =
      plan.inputs(image_header(shot, {})).size() * sizeof(float) * kTileSide * kTileSide;
  uint32_t side = kMostSide;
  const uint32_t more = 2 * overlap_of(plan);
  while (side > 1 && tile_bytes * (side + more) * (side + more) > kMostBlockBytes) --side;
  return side;
}

DenoiseBlocks::DenoiseBlocks(const Shot& shot, const DenoisePlan& plan, uint32_t side)
    : plan_(plan),
      window_(shot.window()),
      blocks_(window_, checked_side(shot, plan, side) * kTileSide) {}

PixelRect DenoiseBlocks::grown(uint32_t block, uint32_t margin) const {
  if (block >= count()) throw BadInput("the job has no block {}", block);
  return grown_within(window_, blocks_.rect(block), margin);
}

PixelRect DenoiseBlocks::surroundings(uint32_t block) const {
  return grown(block, overlap_of(plan_) * kTileSide);
}

std::vector<uint32_t> DenoiseBlocks::tiles_read_by(uint32_t block) const {
  return squares_in(film_tiles(window_), surroundings(block));
}

std::vector<uint32_t> DenoiseBlocks::tiles_of(uint32_t block) const {
  return squares_in(film_tiles(window_), grown(block, kFade));
}

std::vector<uint32_t> DenoiseBlocks::blocks_of(uint32_t tile) const {
  return squares_in(blocks_, grown_within(window_, film_tiles(window_).rect(tile), kFade));
}

Image DenoiseBlocks::blank_piece(uint32_t block, uint32_t tile) const {
  Image piece{.window = intersection(grown(block, kFade), film_tiles(window_).rect(tile))};
  for (const auto& [output, input] : plan_.outputs()) piece.channels.try_emplace(output);
  piece.allocate();
  return piece;
}

void DenoiseBlocks::fade(uint32_t block, Image& piece) const {
  const PixelRect own = grown(block, 0);
  const auto share = [&](uint32_t place, uint32_t PixelRect::*first, uint32_t PixelRect::*end) {
    return (own.*first == window_.*first ? 1 : share_after(own.*first, place)) -
           (own.*end == window_.*end ? 0 : share_after(own.*end, place));
  };
  for (uint32_t y = piece.window.y0; y < piece.window.y1; ++y) {
    for (uint32_t x = piece.window.x0; x < piece.window.x1; ++x) {
      const float weight =
          share(x, &PixelRect::x0, &PixelRect::x1) * share(y, &PixelRect::y0, &PixelRect::y1);
      for (auto& entry : piece.channels) entry.second[piece.place_of(x, y)] *= weight;
    }
  }
}

}  // namespace ferry
